# Rounding beside a close pair shrank a variance

**Found by.** Independent testing of the journal's suspicions.

**How it showed.** With no nugget, huge units and two sites 1e-5 ranges apart, a variance was 4.6% too small.

**Cause.** Only the factor's part of the bound was held to the variance itself. The part for rounding was held to the sill.

**Fix.** If the whole bound is over three times the variance, and the least noise is too small to rule out an error of 1%, the evaluation goes on to double-double. Where that does not take the request, a warning names the bound. The factor of three is no theorem: the bound is a worst case, far above the errors that were seen. Without the condition on the noise, a nugget of 2e-7 went to double-double for nothing.

**Test.** `numbers/rounding_beside_a_close_pair_shrinks_a_variance_in_silence`.

Cost: such a prediction takes an attempt in double-double.
