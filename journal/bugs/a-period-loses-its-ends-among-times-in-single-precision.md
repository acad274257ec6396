# A period loses its ends among times in single precision

**Found** by the independent testing of the clients.

**How it showed.** `--period 101.1,101.3` had one time of three, if Parquet stored the times in single precision.

**Cause.** The stored ends were just outside those that were typed.

**Fix.** An end is also the time that single precision makes of it.

**Cost.** None.

**Test.** `tests/bugs/clients/a_period_loses_its_ends_among_times_in_single_precision.py`.
