# An unused column overrules the decimal mark

**Found** independently, by testing the clients and files.

**How it showed.** 1234 was read as 1.234, against `decimal comma`.

**Cause.** All columns voted, and before the option.

**Fix.** The option comes first, and only used columns vote. Some files now need the option.

**Test.** `tests/bugs/clients/an_unused_column_overrules_the_decimal_mark.py`.
