"""Under spacetime, R's `anova` withholds effects of the day that a test of the days as random effects finds."""

from _fits_in_r import printed
from verdict import verdict

found = printed("""
set.seed(106)
d <- transform(sites(160), time = rep(1:20, each = 8), term = gl(20, 8))
covariance <- exp(-as.matrix(dist(cbind(d$x / 0.12, d$y / 0.12, d$time)))) + diag(0.25, 160)
d$value <- drop(rnorm(160) %*% chol(covariance)) + 1.5 * d$time %% 2
d$white <- rnorm(160)
fit <- function(formula) suppressWarnings(cholla(formula, d, covariance = "spacetime", fixed = c(smoothness = 0.5)))
both <- fit(I(value + 9 * white) ~ term + white)
cat(p_value(d, covariance = "spacetime"), anova(both)["term", 3],
    anova(fit(I(value + 9 * white) ~ white), both)[2, "Pr(>Chisq)"])
""")
assert len(found) == 3, found
verdict(not all(p < 0.05 for p in found), f"alone, beside a covariate, and between two fits, the p-values are {found}")
