"""With the spacetime covariance and eight sites a day, R's `anova` gives no p-value for most plain effects of the day.

A test that knew the covariance would find every one. A right program finds most.
"""

from _fits_in_r import printed
from verdict import verdict

found = printed("""
for (seed in 101:106) {
  set.seed(seed)
  d <- transform(sites(160), time = rep(1:20, each = 8), term = gl(20, 8))
  covariance <- exp(-as.matrix(dist(cbind(d$x / 0.12, d$y / 0.12, d$time)))) + diag(0.25, 160)
  d$value <- drop(rnorm(160) %*% chol(covariance)) + 1.5 * d$time %% 2
  cat(p_value(d, covariance = "spacetime"), "")
}
""")
assert len(found) == 6, found
verdict(sum(p < 0.05 for p in found) < 4, f"the p-values of an effect of 1.5 are {found}")
