# A weekend differs between CSV and Parquet

**Found** independently, by testing the clients and files.

**How it showed.** A term for weekends took UTC's days from some files.

**Cause.** The reader dropped the zone.

**Fix.** Parquet's times keep their offsets, and Python's columns get theirs. Python refuses a formula on a column with several offsets.

**Test.** `tests/bugs/clients/a_weekend_differs_between_csv_and_parquet.py`.
