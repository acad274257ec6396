# A fit of a strong trend did not converge

**How it shows.** About one in a hundred [drawn fits](../runs/fits-checked.md) ends unconverged, such as 7006:687, and 7007:112, 138, 152 and 174. Each has a strong trend that is not in its mean, and most are by REML.
They say that the peak may lie beyond a refused point, so no answer is wrong. Found by those checks.

**Cause.** The restricted likelihood ignores a constant, so it goes on rising, ever more slowly, as the range and the variance grow together. Once the nugget is about 1e-12 of the variance, all double
gives no gradient. Double-double still gives the value, but has no gradient of its own.

**Tried.** Some of these fits were held by a floor of the nugget that a refusal far away had raised. A climb that has risen since now tries below that floor again
(`a_floor_that_was_raised_elsewhere_does_not_keep_a_climb_from_its_peak` in `optimizer/tests.rs`). Case 7007:112 then ends 0.55 higher, but all five meet a true wall.

So there is much to gain beyond the first refusals, and a bound on the range there would call a lesser point `converged`. Taking the constant out of the covariances would not be enough either,
as the smoother of these fields grow in their slopes too.

**Also tried:** a profile along the range, by fits that hold it. Case 7006:687 ends at a range of 40,000 widths. At a tenth of that, at 0.3 of it and at all of it, such fits converge, to 207.81, 207.89 and 207.97. At three times it they are refused again.
So the profile rises by 0.16 for each tenfold, right up to the wall. The unconverged fit is within 0.002 of the best that was reached, and is right not to call that a peak.

**Tried and undone: a climb by differences** (219bf3f0). The wall is only that of the gradient. Values alone, by a simplex search, gave 207.88, 208.01 and 208.10 at ranges of 1e4, 1e5 and 1e6 widths, and the search's bound is at the last.
So up to 2,000 sites, a climb that was refused a point took its gradient from values along each axis, and its information from the climb's best point. Case 7006:687 then converged at 208.107 in 24 evaluations, where it stops at 208.007 after 44.

But independent testing found fits of 30 and 60 sites that said `converged` 37 and 49 below points that the exact likelihood reaches. A tenth of the nugget alone gained 11 and 23. The old information was handed on for ever,
while the nugget's axis was rescaled at each point, so the climb foresaw no gain. That is worse than an honest "not converged". What is left to try is a curvature from second differences, or a gradient in double-double.

**Fix: a gradient in double-double** (`extended/src/derivatives.rs`), for up to 2,000 rows. No family states its derivatives to 30 digits, and none needs to: differences of its entries have digits to spare.
Each derivative is whitened by the factor in double-double, and after that nothing cancels. That gives the gradient and the exact information at every point, so no stale curvature is handed on, as it was in the climb by differences.
The policy did not change. Double-double merely accepts such a request now, so a user's own request for a gradient gets it too.

A first version took one central difference, with a step of 6e-5. Under REML, at a range of 4,000 widths, it was off by 0.03 standard errors against 60 digits, since the variance and the range all but cancel there.
Two differences with steps of 2e-4 and 5e-4 cancel that error of second order.

Case 7006:687 now converges at 208.108, on the bound of the range, after 4 evaluations. It had stopped at 208.007 after 44.

Refusing such a fit was the other option. It would have thrown away estimates that are within 0.2 of the best, and that map as well.

**Left.** Over 2,000 rows, or with a free `shift`, the wall is where it was. And double-double has a wall of its own: a plane can end unconverged once its noise is below about 1e-4 of its values, and says so.
Put the trend in the mean, or fix the range.

**Tests.** `test_precise_gradient.py`, against 60 digits. In `tests/bugs/fits`, `a_strong_trend_keeps_reml_from_converging.py` and `a_climb_by_differences_converges_on_a_slope.py`.

Cost: the work is dense and takes one core, about `n^3` operations in double-double for each parameter. It is done only where the request was refused before.
