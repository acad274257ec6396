# A row of units with a one is refused

**Found** independently, by testing the clients and files.

**How it showed.** ERDDAP's files were refused.

**Cause.** One number in any column ruled out units.

**Fix.** The columns with known names decide, and `1` may be a unit.

**Test.** `tests/bugs/clients/a_row_of_units_with_a_one_is_refused.py`.
