# A fit of a strong trend did not converge (mended up to 2,000 sites)

**How it shows.** About one in a hundred [drawn fits](fits-checked.md) ends unconverged, such as 7006:687, and 7007:112, 138, 152 and 174. Each has a strong trend that is not in its mean, and most are by REML.
They say that the peak may lie beyond a refused point, so no answer is wrong. Found by those checks.

**Cause.** The restricted likelihood ignores a constant, so it goes on rising, ever more slowly, as the range and the variance grow together. Once the nugget is about 1e-12 of the variance, all double
gives no gradient. Double-double still gives the value, but has no gradient of its own.

**Tried.** Some of these fits were held by a floor of the nugget that a refusal far away had raised. A climb that has risen since now tries below that floor again
(`a_floor_that_was_raised_elsewhere_does_not_keep_a_climb_from_its_peak` in `optimizer/tests.rs`). Case 7007:112 then ends 0.55 higher, but all five meet a true wall.

So there is much to gain beyond the first refusals, and a bound on the range there would call a lesser point `converged`. Taking the constant out of the covariances would not be enough either,
as the smoother of these fields grow in their slopes too.

**Also tried:** a profile along the range, by fits that hold it. Case 7006:687 ends at a range of 40,000 widths. At a tenth of that, at 0.3 of it and at all of it, such fits converge, to 207.81, 207.89 and 207.97. At three times it they are refused again.
So the profile rises by 0.16 for each tenfold, right up to the wall. The unconverged fit is within 0.002 of the best that was reached, and is right not to call that a peak.

**Fix** (`optimizer/src/differences.rs`). The wall is only that of the gradient. Values alone, by a simplex search, gave 207.88, 208.01 and 208.10 at ranges of 1e4, 1e5 and 1e6 widths, and the search's bound is at the last.
So a climb that is refused a point asks for its value alone, and for two more along each axis. Their differences are the gradient. The information is that of the climb's best point, so it shapes the steps but gives no standard errors.
Case 7006:687 now converges at 208.107 in 24 evaluations, and says that its range is on the bound. It had stopped at 208.007 after 44.

**Still open.** That takes nine factorizations in double-double for a point, so it is done only up to 2,000 sites. Above 10,000 there is [no double-double at all](bug-refused-points.md). Put the trend in the mean, or fix the range.

**Test.** `tests/bugs/fits/a_strong_trend_keeps_reml_from_converging.py`.

Cost: a fit that meets such refusals takes more evaluations, which count towards its limit.
