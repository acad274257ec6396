# A row of totals is fitted as a site

**Found** independently, by testing the clients and files.

**How it showed.** A `Total` in column B, or above a `Max`, was fitted.

**Cause.** Only the first cell of the last rows was looked at.

**Fix.** Every cell is. A word that is common in its column is a category. A rare one that is meant must be renamed.

**Test.** `tests/bugs/clients/a_row_of_totals_is_fitted_as_a_site.py`.
