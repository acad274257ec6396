# Repeated rows with replicates or time can be refused as too large (open)

**How it shows.** 200,000 rows at two sites on three days make a matrix of order six. With `replicate`, or the `spacetime` covariance, a node of 800 MiB refuses them as `too_large`. Without, it answers. No answer is wrong.

**Cause.** Admission goes by the census that is taken at upload, which counts repeated sites. It cannot know which column will name the replicates, so it forecasts as if no rows were merged (`Attempt::first_on`).

**Not tried.** Admission would have to read the dataset for each such request. To assume that rows at one site merge would admit work that does not fit, which is worse.

**Test.** `test_many_rows_at_a_few_stations_with_replicates_fit_a_small_node` in `tests/test_memory.py` is expected to fail.

Cost: such data need the memory of their unmerged rows to be admitted, though they do not use it.
