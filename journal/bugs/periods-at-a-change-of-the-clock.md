# A period gains or loses a time when the clock changes

**Found** by independent testing of the fixes for tables and clients.

**How it showed.** Three days with `--step 1` had two or four times, and `--step 0.0416667` lost the last hour.

**Cause.** Steps fell back to 24 hours if the data had the repeated hour, or offsets without a zone. A rounded step was taken as exact.

**Fix.** In a named zone, days and their parts over an hour follow the clock. With only offsets they are refused if the ends' offsets differ, or if the data has several and the period is over a month or just misses a measured time. A step is restored to the whole minutes that it was rounded from.

**Test.** `tests/bugs/clients/a_period_still_gains_or_loses_a_day_with_summer_time.py`.
