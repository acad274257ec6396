"""With the spacetime covariance, R's `anova` misses a plain effect of the day, on a field that has nothing to do with days.

It gave p of about 0.1. A right program finds most of these, and gives no p-value where the data cannot tell.
It finds nothing in the same data without the effect.
"""

from _fits_in_r import printed
from verdict import verdict

found = printed("""
p <- function(seed, effect, ...) {
  set.seed(seed)
  d <- transform(sites(160), time = rep(1:20, each = 8), term = gl(20, 8))
  d$value <- drop(rnorm(160) %*% chol(exp(-as.matrix(dist(cbind(d$x / 0.05, d$y / 0.05, d$time / 5)))))) + rnorm(160, sd = 0.5)
  p_value(transform(d, value = value + effect * time %% 2), ...)
}
cat(sapply(1:6, p, 1.5, covariance = "spacetime"), sapply(1:2, p, 1.5), p(3, 0, covariance = "spacetime"))
""")
is_wrong = any(p > 0.05 for p in found[:6]) or sum(p < 0.005 for p in found[:6]) < 5 or not found[8] > 0.05
verdict(is_wrong, f"an effect of 1.5 has p = {found[:6]}; without time in the covariance, p = {found[6:8]}; no effect has p = {found[8]}")
