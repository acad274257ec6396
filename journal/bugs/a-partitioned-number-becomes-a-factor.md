# A partitioned number becomes a factor

**Found** independently, by testing the clients and files.

**How it showed.** In Python the `year=2020` of a partitioned Parquet table was a factor. The shell and R had no such column.

**Cause.** Python left the folder to PyArrow.

**Fix.** The one reader takes such columns from the paths, as text without a type. Python sends it folders of plain Parquet.

**Test.** `tests/bugs/clients/a_partitioned_number_becomes_a_factor.py`.
