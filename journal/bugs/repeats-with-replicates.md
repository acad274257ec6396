# Repeated rows with replicates or time were refused as too large

**How it showed.** 200,000 rows at two sites on three days make a matrix of order six. With `replicate`, or the `spacetime` covariance, a node of 800 MiB refused them as `too_large`. Without, it answered.
Found in a [review](../runs/review-of-stored-forms.md).

**Cause.** Admission goes by the census that is taken at upload, which counts repeated sites. It cannot know which column will name the replicates, so it forecasts as if no rows were merged (`Attempt::first_on`).

**Fix.** If that forecast would be refused, for memory or for the quota of `seconds`, the evaluation begins with an attempt that only counts its stations. That is priced by the rows' inputs and by the distinct sites, and
computes nothing. The real attempt is then admitted or refused at its true size, and like any new work it must leave the spare node out. It has the method that the rows would have had, so the answer does not depend on whether they were counted.

To count always would cost every evaluation of a network of stations a second admission. To assume that rows at one site merge would admit work that does not fit.

**Tests.** The last two of `tests/test_memory.py`.

Cost: a submission with replicates or time on repeated sites takes two more reads of the ledger. One that is counted first shows one more attempt, and if it is too large after all, its refusal waits for that attempt's turn.
