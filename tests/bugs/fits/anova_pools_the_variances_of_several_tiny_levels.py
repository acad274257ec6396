"""A factor with levels of four and five rows is in both the mean and the `scale`, or the mean and `nugget_by`. R's
`anova` found an effect that is not there in over a tenth of datasets, at the 5% level (P21, N14).

It pooled the levels' degrees of freedom, though one variance that is too small inflates Wald's statistic by itself.
A right program rejects about 5%, and still finds a plain effect.
"""

from _fits_in_r import printed
from scipy.stats import binom
from verdict import verdict

DATASETS = 150
*rejected, plain = printed(f"""
p <- function(seed, effect, ...) {{
  set.seed(seed); n <- 100
  d <- transform(sites(n), term = factor(rep(1:3, c(91, 4, 5))))
  d$value <- 10 + (field(d, 0.05) + rnorm(n)) * c(1, 3, 3)[d$term] + effect * (d$term != 1)
  p_value(d, ...)
}}
count <- function(...) sum(sapply(1:{DATASETS}, p, 0, ...) < 0.05, na.rm = TRUE)
cat(count(scale = ~term), count(nugget_by = ~term), p(1, 30, scale = ~term))
""")
verdict(
    binom.sf(max(rejected) - 1, DATASETS, 0.05) < 0.02 or not plain < 0.05,
    f"of {DATASETS} flat means, anova rejects {rejected} under a scale and kinds; a plain effect has p = {plain:.2g}",
)
