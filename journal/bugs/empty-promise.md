# A fit that stalled did not converge, and then said `converged` too soon

**How it showed.** Case 60106002:155 of the search among combinations began at its peak, made 48 more evaluations that gained 1e-6 in all, and ended unconverged, without its test.
A first fix let such a climb end while it expected up to 0.05. The audit found that this broke the promise of 0.002, and it is undone.

**Cause.** Where the data hardly show a direction, the true curvature can be many times Fisher's, and the correction from past steps is believed only up to eightfold. So every step promised a little, and none gained it.

**Fix** (`optimizer/newton.rs`). After six steps that together gain less than 0.1, a climb goes on by Newton's method. It measures the curvature by differences of the gradient, along the principal axes of
Fisher's information. It ends by the old rule, that its model promises less than 0.002. If it cannot get there, it has not converged.

- It aims at a tenth of that while its steps succeed, since a ridge that bends looks more curved from just beside it. One such fit still ended 0.01 below its peak.
- The tip at isotropy has no curvature, so the steps round it go on instead, and may fail 14 times in place of 7.
- A fit on a floor of the nugget that refusals had raised could expect 0.02 below it. That is now 0.002 too.

**Tests.** `a_climb_that_still_expects_a_gain_has_not_converged` and `a_climb_that_fishers_information_misleads_measures_the_curvature` in `optimizer/tests.rs`.
The first replaces a test that asked for the weaker rule. Cases 60106002:155 and 60106003:401 converge.

Cost: a step of Newton's method takes an evaluation for each free parameter, and one more. A few fits of [a strong trend](endless-range.md) that said `converged` no longer do.
