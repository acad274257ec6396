"""With the spacetime covariance, R's `anova` still misses a plain effect of the day now and then, as in this dataset in degrees.

It gives p = 0.13. A right program finds the effect, or says that the data cannot tell.
"""

from _fits_in_r import printed
from verdict import verdict

found = printed("""
set.seed(105)
d <- transform(stats::setNames(sites(160), c("lon", "lat")), time = rep(1:20, each = 8), term = gl(20, 8), white = rnorm(160))
covariance <- exp(-as.matrix(dist(cbind(d$lon / 0.05, d$lat / 0.05, d$time / 5)))) + diag(0.25, 160)
d$value <- drop(rnorm(160) %*% chol(covariance)) + 1.5 * d$time %% 2
cat(p_value(d, covariance = "spacetime"), p_value(d))
""")
verdict(found[0] > 0.05, f"an effect of 1.5 has p = {found[0]:.2g}; without time in the covariance, p = {found[1]:.2g}")
