# Observed standard errors were too small on a flat ridge

**How it showed.** Found by a tester of the numbers. With `"information": "observed"`, standard errors were 15 to 45% below those of the dense likelihood's curvature,
in small fits where one of them was several times its estimate.

**Cause.** The curvature is from differences of the gradient, over straight steps of up to 0.1 in the search's coordinates. Such a step leaves a ridge that bends,
and the steep curvature across the ridge then swamps the slight one along it.

**Fix.** That error grows as the fourth power of the standard error's length, so the step now shrinks with its square. It stays five times the bound on the gradient's error.

**What remains.** The curvature is that at the reported estimates, which are within the search's tolerance of the peak. On so flat a ridge that matters: in two cases the dense
standard errors differed by a factor of about two between points 0.0001 apart in log-likelihood. The program's were then 30% below and 25 to 40% above those at the exact peak.
The profile intervals are the answer there.

**Test.** `tests/bugs/numbers/observed_errors_are_too_small_on_a_ridge.py`.

Cost: none.
