# Observed standard errors were too small on a flat ridge

**How it showed.** Found by a tester of the numbers. With `"information": "observed"`, standard errors were 15 to 45% below those of the dense likelihood's curvature,
in small fits where one of them was several times its estimate.

**Cause.** The curvature is from differences of the gradient, over straight steps of up to 0.1 in the search's coordinates. Such a step leaves a ridge that bends,
and the steep curvature across the ridge then swamps the slight one along it.

**Fix.** That error grows as the fourth power of the standard error's length, so the step now shrinks with its square. It stays five times the bound on the gradient's error.

**A second cause.** The curvature is that at the reported estimates, which were only within the search's tolerance of the peak. On so flat a ridge that matters: the dense
standard errors can differ by a factor of two between points 0.0001 apart in log-likelihood. In 23 of 207 small drawn fits the program's were over 10% off those at the exact peak, and in one by a factor of seven.

**Its fix** (`optimizer/closer.rs`). If the observed information is wanted, the climb goes on by Newton's method, with a tolerance that shrinks with the fourth power of the longest standard error.
None of those fits is now 5% off. If that climb fails, or the ridge still rises far away, the fit keeps its estimates, and the curvature is that at those. So it does where the gradient's bound is too wide to steer by.

A tester of the fits then found one fit in a hundred whose closer climb reached the peak, could gain no more there, and was dropped as stuck. Its errors were 4.4 times off. Such a climb now counts as arrived.

**Not a bug.** A REML fit whose range was a thousand times the sites' width gave it a standard error of 56 times itself, where a tester's reference had 2. That reference was lost in rounding. One without cancellation has 50.

**Tests.** In `tests/bugs/numbers`: `observed_errors_are_too_small_on_a_ridge`, `a_closer_climb_is_dropped_at_the_peak` and `observed_errors_are_those_of_a_point_beside_the_peak`.

Cost: small fits with the observed information took twice as many evaluations, and may take up to 120 more. Their estimates can differ a little from those of a fit without it.
