"""One operator has half of the sensors, and two dozen others have about three each. With `(1 | operator)`, R's `anova`
finds that the large one differs in a fifth of datasets, at the 5% level, though its level is drawn like the rest
(P21).

models.md says that the tests "count what shows an estimated variance: ... the levels of the effects". Most datasets
get no p-value. Those that get one are those whose `effect_variance` came out small, and over half of these reject.

Cause: `levels_part` (clients/r/R/components.R) gives the variance a degree of freedom for each level, whatever its
size. Small levels show that variance only faintly beside their own noise, so it is often estimated near zero. But
it is nearly all of the error of a term that rests on a large level.

A right program counts each level by the information that it has on the variance, relative to the term's own error.
The control has the same data, with the `effect_variance` fixed at its true value.
"""

from _fits_in_r import printed
from scipy.stats import binom
from verdict import verdict

DATASETS, CONTROLS = 60, 30
rejected, given, control = map(
    int,
    printed(f"""
one <- function(seed, known = NULL) {{
  set.seed(seed); n <- 150
  d <- transform(sites(n), operator = c(rep(1, 78), rep(2:25, each = 3)))
  d$term <- as.numeric(d$operator == 1)
  d$value <- 10 + field(d, 0.05) + rnorm(n, 0, 0.5) + rnorm(25, 0, 0.5)[d$operator]
  fit <- suppressWarnings(cholla(value ~ term + (1 | operator), d, fixed = c(smoothness = 0.5, known)))
  suppressWarnings(anova(fit))["term", "Pr(>Chisq)"]
}}
p <- sapply(1:{DATASETS}, one)
control <- sapply(1:{CONTROLS}, one, c(effect_variance = 0.25))
cat(sum(p < 0.05, na.rm = TRUE), sum(!is.na(p)), sum(control < 0.05, na.rm = TRUE))
"""),
)
assert binom.sf(control - 1, CONTROLS, 0.05) > 0.01, control
verdict(
    binom.sf(rejected - 1, DATASETS, 0.05) < 2e-3,
    f"of {DATASETS} flat means, anova gives {given} p-values and rejects {rejected}; with the variance known, it "
    f"rejects {control} of {CONTROLS}",
)
