# Repeated rows with replicates and no nugget were refused as too large

**How it showed.** Found by a tester of the numbers. 200,000 rows at two sites on three days, with `replicate` and a nugget of 0, got `too_large` and the advice to add nodes. The matrix is singular.

**Cause.** Such rows are left unmerged, so that the refusal can name them. The attempt that [counts the stations](repeats-with-replicates.md) then priced the next one by all the rows, and that was never admitted.

**Fix.** The counting attempt looks for a repeated site itself, and refuses with `not_positive_definite` and both rows.

**Test.** `test_many_repeated_rows_with_replicates_and_no_nugget_are_refused_as_singular` in `tests/test_memory.py`.

Cost: one more sort of the rows, only for such an attempt without a nugget.
