# Newton's method gave up on a ridge that bends

**How it showed.** Found by a developer of the intervals, before any release had [Newton's method](empty-promise.md). A REML fit of 431 rows on tracks, with a plane in its mean, had converged
without that method. With it, the fit ended unconverged after 93 evaluations, 0.004 lower.

**Cause.** The likelihood rises by 0.05 along a narrow ridge, while the variance grows a thousandfold. A straight step leaves the ridge, so only short ones succeed, and each needs a new measurement
of the curvature. The method gave up after 16 evaluations for each parameter, while it was still rising.

**Fix** (`NEWTONS_PATIENCE` in `optimizer/scoring.rs`). It has 28 for each parameter. After 12 it no longer aims at a tenth of the tolerance, but it must still expect less than 0.002.
The fit converges after 100 evaluations, expecting 0.0013. It is still 0.004 below the old peak: on such a ridge, more can be left than a quadratic model expects.

**Tried and undone.** Any failed step was followed by one back to the ridge, by Fisher's information at its own end. This fit then took 76 evaluations, and ended 0.0007 below the old peak.
But case 7006:687 of [a strong trend](endless-range.md) said `converged` 0.015 below the point where it otherwise gives up, and another took 212 evaluations in place of 34.

**Test.** `tests/bugs/fits/a_bent_ridge_stops_a_climb_short.py`.

Cost: a climb that cannot converge takes up to 12 more evaluations for each parameter.
