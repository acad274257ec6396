# Leaving out rows with effects held a worker for a minute

**How it showed.** With 300 stations of 600 rows, and an effect for each, another analyst's tiny evaluation waited for over a minute, even after the fit was cancelled. Found by independent testing of the service under stress.

**Cause.** A map's batches were sized by their stations. But each row is judged against each pair of levels, in a loop that had no checkpoint.

**Fix.** Every target and every row has a checkpoint, and the batches are also sized by that work.

**Test.** `tests/bugs/hangs/leaving_out_rows_with_effects_outlives_its_cancellation.py`.
