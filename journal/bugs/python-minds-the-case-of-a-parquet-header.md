# Python minds the case of a Parquet header

**Found** independently, by testing the clients and files.

**How it showed.** New sites with `Station` lost the effects of `station`.

**Cause.** The header of a file that PyArrow read was not matched.

**Fix.** The reader spells that header too.

**Test.** `tests/bugs/clients/python_minds_the_case_of_a_parquet_header.py`.
