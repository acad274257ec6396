# A decimal comma multiplies typed numbers by a thousand

**Found** independently, by testing the clients and files.

**How it showed.** New sites with a stored 1.125 were read as 1125.

**Cause.** Typed cells were printed, and then judged as text.

**Fix.** A cell says whether it was stored as a number. Text in a workbook is now doubted as in a file with semicolons.

**Test.** `tests/bugs/clients/a_decimal_comma_multiplies_typed_numbers_by_a_thousand.py`.
