# A row of sums without a name is fitted

**Found** by trying inputs like those of the cases that independent testing had found.

**How it showed.** A last row with the sums of `x`, `y` and `value` became a site.

**Cause.** Totals are told only by a word in their row, and only in text and workbooks.

**Fix.** Such rows are now [found by their arithmetic](totals-by-arithmetic.md).

**Test.** `tests/bugs/clients/a_row_of_sums_without_a_name_is_fitted.py`.
