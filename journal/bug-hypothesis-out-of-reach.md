# A test of `nugget=0` was withheld (open)

**How it showed.** A fit of 218 clustered sites with known noise converged, and warned that there was no test. Found by the search among combinations, in case 540980233:509.

**Cause.** Close sites differed by far more than their known noise, of 2e-5 and up, and the smoothness was fixed at 2.7. Without a nugget, only a vast variance explains that.
The climb under the hypothesis rose from -12,642 at the fit's variance of 0.014 to -2,026 at 7.6e6, and was still rising. Beyond that its evaluations were refused as too ill-conditioned.
At the survey's estimate, a variance of 4e10, the matrix is not positive definite in double precision.

**What was tried.** We traced both climbs, which meet the same wall. No change was made. Reaching the maximum would take a factor and a gradient in more than double precision.
The highest point that was reached would give a statistic of 4,150, but that is only an upper bound, so its p-value could be too small. So the test stays withheld, with its reason.
The search among combinations still reports such a case.

**Test.** `tests/bugs/fits/a_hypothesis_beyond_double_precision_goes_untested.py` is expected to fail.

Cost: none.
