# A test of `nugget=0` was withheld

**How it showed.** A fit of 218 clustered sites with known noise converged, and warned that there was no test. Found by the search among combinations, in case 540980233:509.

**Cause.** Close sites differed by far more than their known noise, of 2e-5 and up, and the smoothness was fixed at 2.7. Without a nugget, only a vast variance explains that.
The climb under the hypothesis rose from -12,642 at the fit's variance of 0.014 to -2,026 at 7.6e6, and was still rising. Beyond that its evaluations were refused as too ill-conditioned.
At the survey's estimate, a variance of 4e10, the matrix is not positive definite in double precision.

Reaching the maximum would take a factor and a gradient in more than double precision. The highest point that was reached gives only an upper bound on the statistic, so its p-value could be too small.

**Fix** (`Hypothesis::nearer`). If refusals stop the climbs under a tested nugget, the test is made at a nugget that is a tenth of the way to the estimate. The profile likelihood falls on from there, as an interval assumes too.
So that statistic is a lower bound, and its p-value is reported as conservative, with a warning. The test's `parameters` show that nugget.
It stays withheld unless the p-value is below 0.001, and the nearer maximum is above all that the first climbs reached.

**Test.** `tests/bugs/fits/a_hypothesis_beyond_double_precision_goes_untested.py`. The search among combinations would still report such a case, as a nugget that was not held.

Cost: one more climb for such a test.
