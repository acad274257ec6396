# Another table is read than the one meant

**Found** independently, by a review of the code.

**How it showed.** A hidden sheet was read, and `licensed_sensors.csv` was not.

**Cause.** Candidates were dropped too readily.

**Fix.** Notes are known more narrowly, formulas count as data, and a hidden sheet must be named.

**Test.** `tests/bugs/clients/another_table_is_read_than_the_one_meant.py`.
