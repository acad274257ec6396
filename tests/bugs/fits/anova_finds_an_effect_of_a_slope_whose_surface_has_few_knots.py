"""With `slopes`, R's `anova`, `summary` and `confint` find an effect that is not there in a fifth of datasets, at the
5% level (P21, N14, P140).

The data is drawn from the very model: a coefficient that is 0 plus a surface, on knots that are half the region apart.
The question is the usual one, whether cheap sensors have a bias, or a raster any weight, on average. The constant
absorbs most of so broad a surface, so `slope_variance` is often estimated at or near 0, and the constant's standard
error is then that of independent rows. R gives a p-value in just those fits, and withholds it in the others, where the
fit has seen the surface.

Cause: `reference_as_fitted` (clients/r/R/reference.R:72) allows for a field that hides in a term only by the term's
`smooth_share` in the coordinates, and by cells of sites. Nothing in reference.R or absorption.R knows of slopes, though
a slope's column is as smooth as an intercept to its own surface. And `is_too_smooth` (anova.R) goes by the estimated
variance.

A right program rejects about 5%, or gives no p-value and a wide interval for a coefficient that has few knots while
their variance is estimated. The control fixes `slope_variance` at the truth.
"""

from _fits_in_r import printed
from scipy.stats import binom
from verdict import verdict

DATASETS = 120
rejected, missed, *control = map(
    int,
    printed(f"""
splines <- function(x) {{
  u <- abs(outer(x / 0.5, -1:2 + 0.5, "-"))
  ifelse(u < 0.5, 0.75 - u^2, pmax(1.5 - u, 0)^2 / 2)
}}
one <- function(seed, fixed = NULL) {{
  set.seed(seed); n <- 120
  d <- transform(sites(n), raster = rnorm(n))
  surface <- 20 / 11 * rowSums((splines(d$x) %*% matrix(rnorm(16, 0, 0.4), 4)) * splines(d$y))
  d$value <- field(d, 0.05) + rnorm(n) + surface * d$raster
  fit <- suppressWarnings(cholla(value ~ raster, d, slopes = ~raster, knots = 0.5, fixed = c(smoothness = 0.5, fixed)))
  c(isTRUE(anova(fit)["raster", "Pr(>Chisq)"] < 0.05), prod(confint(fit)["raster", ]) > 0)
}}
cat(rowSums(sapply(1:{DATASETS}, one)), rowSums(sapply(1:{DATASETS}, one, c(slope_variance = 0.16))))
"""),
)
assert binom.sf(max(control) - 1, DATASETS, 0.05) > 0.02, control
verdict(
    binom.sf(max(rejected, missed) - 1, DATASETS, 0.05) < 2e-3,
    f"of {DATASETS} coefficients that are 0, anova rejects {rejected} and the 95% interval misses in {missed}; "
    f"with the true variance fixed, {control[0]} and {control[1]}",
)
