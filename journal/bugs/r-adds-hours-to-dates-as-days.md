# R adds hours to dates as days

**Found** independently, by testing the clients and files.

**How it showed.** `time = ~ date + hour` moved 13 o'clock by 13 days.

**Cause.** The formula was evaluated as arithmetic.

**Fix.** A sum of two columns names a date and a time of day. Arithmetic goes in `I()`.

**Test.** `tests/bugs/clients/r_adds_hours_to_dates_as_days.py`.
