"""With a column both in the mean and in the `scale`, R's `anova` and `confint` find an effect that is not there in a
fifth of datasets, at the 5% level, with p-values down to 1e-13 (P21, N14).

models.md says that the tests of the mean "allow for the estimated covariance", and that they count what shows an
estimated variance. The changelog names `scale` among the options whose p-values were mended. Two plain designs: a
factor with four rows in one level, which is the usual way to give them their own variance; and a skewed covariate.

Cause: `components_df` (clients/r/R/components.R) has parts for levels, knots and kinds, and none for a scale. The
few rows that show the term also show its `scale_` parameter. The mean fits them, their variance shrinks, and the
test takes that variance as known, with over ninety degrees of freedom.

A right program counts the rows that show a scale's term, as it does the rows of a kind, and rejects about 5%. The
control has the same data, with the scale's parameter fixed at its true value.
"""

from _fits_in_r import printed
from scipy.stats import binom
from verdict import verdict

DATASETS, CONTROLS = 60, 30
few, skewed, *controls = map(
    int,
    printed(f"""
rejects <- function(seed, term, slope, is_known = FALSE) {{
  set.seed(seed); n <- 100
  d <- transform(sites(n), term = term(n))
  d$value <- 10 + (field(d, 0.05) + rnorm(n)) * exp(slope * d$term)
  fixed <- c(smoothness = 0.5, if (is_known) c(scale_term = slope))
  isTRUE(anova(suppressWarnings(cholla(value ~ term, d, fixed = fixed, scale = ~term)))["term", "Pr(>Chisq)"] < 0.05)
}}
few <- function(n) as.numeric(seq_len(n) <= 4)
skewed <- function(n) exp(rnorm(n, 0, 1.2))
count <- function(seeds, ...) sum(sapply(seeds, rejects, ...))
both <- function(seeds, ...) c(count(seeds, few, log(2), ...), count(seeds, skewed, 0, ...))
cat(both(1:{DATASETS}), both(1:{CONTROLS}, TRUE))
"""),
)
assert binom.sf(sum(controls) - 1, 2 * CONTROLS, 0.05) > 0.01, controls
verdict(
    binom.sf(max(few, skewed) - 1, DATASETS, 0.05) < 2e-3,
    f"of {DATASETS} flat means, anova rejects {few} for a level of four rows and {skewed} for a skewed covariate; with "
    f"the scale known, {controls} of {CONTROLS}",
)
