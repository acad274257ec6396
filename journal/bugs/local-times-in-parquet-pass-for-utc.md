# Local times in Parquet pass for UTC

**Found** independently, by a review of the code.

**How it showed.** Two files were an hour out of step.

**Cause.** Every timestamp was printed with `+00:00`.

**Fix.** It has its own offset, or none. The program now holds the database of time zones.

**Test.** `tests/bugs/clients/local_times_in_parquet_pass_for_utc.py`.
