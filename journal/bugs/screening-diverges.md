# A screening diverged where the model was a little off

**How it showed.** On four of twelve networks whose parameters were not the true ones, predictions ended 34 to 187 standard errors from the sound values, and up to 74 sound rows were flagged. Mostly nothing warned.

**Cause.** A stretch's shift is its sum of `x` over the variance of that, and we [read the variance off the data](../decisions/screening.md). That is right for the test. But a shift moves the sum by the *model's* variance. Where that is over twice the data's, each round overshot by more than the last.

**Fix.** Each round measures how far the last shifts moved their sums. Later shifts of about that length go by the larger of the two variances. A screening that stops with any shift unsettled now warns.

**Test.** `tests/bugs/numbers/a_screening_diverges.py`. On 24 more networks, half with wrong parameters, it took two to four rounds, and no prediction was over 5.3 standard errors off. One with wrong parameters still flagged 56 sound rows.

Cost: none that shows. Faults of one row are treated as before.
