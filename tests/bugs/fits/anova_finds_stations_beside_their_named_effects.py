"""Under spacetime, R's `anova` finds flat stations to differ in over a third of datasets with a lasting field,
if the stations' effects are named (`effects = ~term`, the same model as the default) or left out (P21, N14).

Seeds 101 to 116 gave 6 rejections each. These are fresh.
"""

from _fits_in_r import printed
from verdict import verdict

found = printed("""
p <- function(seed, ...) {
  set.seed(seed)
  d <- transform(sites(20)[rep(1:20, 8), ], time = rep(1:8, each = 20), term = gl(20, 1, 160))
  covariance <- exp(-as.matrix(dist(cbind(d$x / 0.05, d$y / 0.05, d$time / 30)))) + diag(0.25, 160)
  d$value <- drop(rnorm(160) %*% chol(covariance))
  p_value(d, covariance = "spacetime", ...)
}
cat(p(102), sapply(201:216, p, effects = ~term), sapply(201:216, p, effects = "none"))
""")
assert len(found) == 33 and not found[0] < 0.05, found
named, none = (sum(p < 0.05 for p in part) for part in (found[1:17], found[17:]))
verdict(max(named, none) > 3, f"of 16 flat datasets, {named} are rejected with named effects, and {none} with none")
