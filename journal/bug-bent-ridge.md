# Newton's method crept along a ridge that bends

**How it showed.** Found by a developer of the intervals, before any release had [Newton's method](bug-empty-promise.md). A REML fit of 431 rows on tracks, with a plane in its mean, had converged
without that method. With it, the fit gave up after 93 evaluations, 0.004 lower. More patience made it converge after 100, but hardly higher.

**Cause.** The likelihood rises by 0.05 along a narrow ridge, while the variance grows a thousandfold. A straight step leaves the ridge, and a second step should lead back. That one failed in two ways.
It used the curvature from before the first step, though the ridge had turned since. And it was allowed only after every other setback, even if none had been tried after the last.
So only very short steps succeeded, and each needed a new measurement of the curvature.

**Fix** (`after_newton` in `optimizer/scoring.rs`). Any straight step that fails may be followed by one step back, by Fisher's information at its own end. The two count as one setback. The rule for `converged` is the same.

The fit now converges after 76 evaluations, 0.0007 below the old peak. With noise of 1e-8 on its values it converged 16 times in 16, after 48 to 77 evaluations in place of 100 to 107.
Those ends differ by up to 0.003: the rule bounds the gain that a climb expects, and on such a ridge a little more can be left.

**Test.** `tests/bugs/fits/a_bent_ridge_stops_a_climb_short.py`.

Cost: a failed step can take one more evaluation. The survey climbs by the same method, so a fit of a faint field may get other rivals, and take more or fewer evaluations.
Of 46 hard fits, one took 87 in place of 1, and another 1 in place of 21. All converged, and none ended more than 0.002 lower.
