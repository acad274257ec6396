# R adds hours as days to a date that is converted

**Found** by independent testing of the fixes for clients.

**How it showed.** `time = ~ as.Date(date) + hour` counted the hours as days, in silence.

**Cause.** Only a sum of bare names was looked at.

**Fix.** Any other sum of columns is refused, unless it is in `I()` or converts its units by `*`, `/` or `as.difftime()`.

**Test.** `tests/bugs/clients/r_adds_hours_as_days_to_a_date_that_is_converted.py`.
