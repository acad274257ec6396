"""Under spacetime, R's `anova` gives p = 4e-9 for days without an effect, in a wide field that is new each day.

It was one of 38. REML finds a peak of chance at a tiny range, so `has_short_range` drops the views in time.
Dense REML without the days gains nothing from them as random effects. A right program gives no such p-value.
"""

from _fits_in_r import printed
from verdict import verdict

control, found = printed("""
for (seed in c(1, 14)) {
  set.seed(seed)
  d <- transform(sites(160), time = rep(1:20, each = 8), term = gl(20, 8))
  d$value <- drop(rnorm(160) %*% chol(exp(-as.matrix(dist(cbind(d$x / 3, d$y / 3, d$time / 0.3)))) + diag(160)))
  cat(p_value(d, covariance = "spacetime"), "")
}
""")
assert not control < 0.05, control
verdict(found < 1e-3, f"flat days have p = {found}")
