# A period of local dates takes the wrong days

**Found** independently, by testing an analyst's work.

**How it showed.** Days 6 to 8 became 7 to 9.

**Cause.** The ends were read in UTC.

**Fix.** They are read as any new time is.

**Test.** `tests/bugs/clients/a_period_of_local_dates_takes_the_wrong_days.py`.
