"""Under anisotropy, R's `anova` finds an effect of the rows of a survey in a fifth of the flat datasets that get a p-value.

Each row absorbs the field along it, whose fitted range shrinks. These three had p < 0.001. A right program gives that to one in a thousand.
"""

from _fits_in_r import printed
from verdict import verdict

*flat, plain = printed("""
p <- function(seed, effect = 0) {
  set.seed(seed)
  d <- data.frame(x = runif(160), y = rep(1:20, each = 8) / 20, term = gl(20, 8))
  d$value <- drop(rnorm(160) %*% chol(exp(-as.matrix(dist(cbind(d$x / 0.3, d$y / 0.015)))))) + rnorm(160, sd = sqrt(0.3))
  d$value <- d$value + effect * as.integer(d$term) %% 2
  anova(suppressWarnings(cholla(value ~ term, d, covariance = "anisotropic", fixed = c(smoothness = 0.5, angle = 0))))[1, 3]
}
cat(p(21), p(1014), p(3013), p(21, 5))
""")
verdict(any(p < 0.01 for p in flat) or not plain < 0.05, f"flat means have p = {flat}; a plain effect has p = {plain:.2g}")
