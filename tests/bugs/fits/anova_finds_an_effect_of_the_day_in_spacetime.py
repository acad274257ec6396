"""With the spacetime covariance, R's `anova` finds an effect of the day in a quarter of flat datasets, with p down to 1e-14.

The days absorb the field, whose fitted time range then grows until no day seems to absorb any. These three had p < 0.001.
In the last dataset the effect is plain, but REML's range runs off. It had p = 1. A right program finds that effect or gives no p-value.
"""

from _fits_in_r import printed
from verdict import verdict

*flat, plain, mimicked = printed("""
p <- function(seed, effect = 0) {
  set.seed(seed)
  d <- transform(sites(160), time = rep(1:20, each = 8), term = gl(20, 8))
  d$value <- drop(rnorm(160) %*% chol(exp(-as.matrix(dist(cbind(d$x / 0.3, d$y / 0.3, d$time / 0.2)))))) + rnorm(160, sd = sqrt(0.3))
  p_value(transform(d, value = value + effect * time %% 2), covariance = "spacetime")
}
cat(p(10), p(1254), p(1304), p(10, 5), p(2, 5))
""")
is_wrong = any(p < 0.01 for p in flat) or not plain < 0.05 or mimicked > 0.05
verdict(is_wrong, f"flat means have p = {flat}; plain effects have p = {plain:.2g} and {mimicked:.2g}")
