"""With `nugget_by`, R's `anova`, `summary` and `confint` find a trend that is not there in a fifth of datasets, at the
5% level (P21, N14).

This is the fault of journal/bugs/flat-mean.md, back under the newer options. A weak field hides in a fitted trend, so
models.md promises distributions that "allow for the estimated covariance ... for a smooth term if the field is too weak
to be plain". With two kinds of sensor, that allowance is never made.

Cause: `has_plain_field` (clients/r/R/reference.R:138) calls a field plain if the fit's log-likelihood is 20 above that
of noise alone. But its noise has *one* nugget, plus any known noise. What `nugget_by` gains by unequal nuggets is thus
credited to the field, even if the fitted field is nil. A `scale` has the same gain, by reading.

A right program compares with noise that has the fit's kinds and scale, and rejects about 5%. The control has the same
data, with the noisier kind's excess given as known noise.
"""

from _fits_in_r import printed
from scipy.stats import binom
from verdict import verdict

DATASETS, CONTROLS = 90, 50
rejected, missed, control = map(
    int,
    printed(f"""
one <- function(seed, ...) {{
  set.seed(seed); n <- 400
  d <- transform(sites(n), cheap = rep(0:1, c(300, 100)))
  d$value <- field(d, 0.4) + rnorm(n, 0, sqrt(15 + 105 * d$cheap))
  fit <- suppressWarnings(cholla(value ~ x, d, fixed = c(smoothness = 0.5), ...))
  c(isTRUE(anova(fit)["x", "Pr(>Chisq)"] < 0.05), prod(confint(fit)["x", ]) > 0)
}}
cat(rowSums(sapply(1:{DATASETS}, one, nugget_by = ~cheap)), sum(sapply(1:{CONTROLS}, one, noise = ~ 105 * cheap)[1, ]))
"""),
)
assert binom.sf(control - 1, CONTROLS, 0.05) > 0.02, control
verdict(
    binom.sf(max(rejected, missed) - 1, DATASETS, 0.05) < 2e-3,
    f"of {DATASETS} flat means, anova rejects {rejected} and the 95% interval misses in {missed}; with the same "
    f"noise known, it rejects {control} of {CONTROLS}",
)
