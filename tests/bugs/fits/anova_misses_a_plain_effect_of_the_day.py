"""With the spacetime covariance, R's `anova` misses a plain effect of the day, on a field that has nothing to do with days.

Before the fix in journal/bug-days-and-strips.md it found these at p < 0.001, and kept its size on such data. A right program finds most of them, or gives no p-value.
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
cat(sapply(1:6, p, 1.5, covariance = "spacetime"), sapply(1:2, p, 1.5))
""")
verdict(sum(p > 0.05 for p in found[:6]) > 2, f"an effect of 1.5 has p = {found[:6]}; without time in the covariance, p = {found[6:]}")
