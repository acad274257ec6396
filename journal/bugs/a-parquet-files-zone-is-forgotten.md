# A Parquet file's zone is forgotten

**Found** by `tests/clients/test_files.py`, once new times were read on the data's clock.

**How it showed.** Times in seconds in Tokyo were read as in UTC, so a new time without an offset was nine hours late. With data from the winter alone, one in summer was an hour late.

**Cause.** Parquet stores seconds as milliseconds, and Arrow's reader then drops the zone, as PyArrow does for INT96. Of a zone that it kept, only the data's offsets were carried on.

**Fix.** The zone comes from the schema that the writer stored, and its name goes with the column to the shell, Python and R. A time that the clock skips or repeats is refused, and a period's last day ends at local midnight.

**Test.** `tests/bugs/clients/a_parquet_files_zone_is_forgotten.py`.
