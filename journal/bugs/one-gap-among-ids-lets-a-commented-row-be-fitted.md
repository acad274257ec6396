# One gap among ids lets a commented row be fitted

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** `#06-037-0020` was fitted if another id was `NA`.

**Cause.** Every other id had to begin with a digit.

**Fix.** Four in five must.

**Test.** `tests/bugs/clients/one_gap_among_ids_lets_a_commented_row_be_fitted.py`.
