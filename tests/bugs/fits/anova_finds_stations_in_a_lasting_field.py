"""Under spacetime, R's `anova` finds stations to differ in over a third of flat datasets, if the field lasts.

20 stations measure on 8 days, and the time range is 30. Of seeds 1 to 37, 14 were rejected at 5%. These are fresh.
"""

from _fits_in_r import printed
from verdict import verdict

found = printed("""
p <- function(seed, lasts) {
  set.seed(seed)
  d <- transform(sites(20)[rep(1:20, 8), ], time = rep(1:8, each = 20), term = gl(20, 1, 160))
  covariance <- exp(-as.matrix(dist(cbind(d$x / 0.05, d$y / 0.05, d$time / lasts)))) + diag(0.25, 160)
  d$value <- drop(rnorm(160) %*% chol(covariance))
  p_value(d, covariance = "spacetime")
}
cat(p(101, 0.5), sapply(101:112, p, 30))
""")
assert len(found) == 13 and not found[0] < 0.05, found
verdict(sum(p < 0.05 for p in found[1:]) > 2, f"the p-values of flat stations are {found[1:]}")
