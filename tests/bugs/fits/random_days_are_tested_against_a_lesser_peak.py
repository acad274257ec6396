"""R's `anova` gives p = 0.0003 for days without an effect: its test of random days compares with a lesser peak.

The cluster's fit without the effects ends at -266.94, and dense REML reaches -260.91. So the statistic is 15.3 where it
should be 3.3. 1503f7b6 withheld this p-value. A right program withholds it, or gives one over 0.02.
"""

from _fits_in_r import printed
from verdict import verdict

control, found = printed("""
for (seed in c(1, 9)) {
  set.seed(seed)
  d <- transform(sites(160), time = rep(1:20, each = 8), term = gl(20, 8))
  d$value <- drop(rnorm(160) %*% chol(exp(-as.matrix(dist(cbind(d$x / 3, d$y / 3, d$time / 0.3)))) + diag(160)))
  cat(p_value(d, covariance = "spacetime"), "")
}
""")
assert not control < 0.05, control
verdict(found < 0.02, f"flat days have p = {found}")
