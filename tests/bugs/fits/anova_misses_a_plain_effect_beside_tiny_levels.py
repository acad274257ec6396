"""A factor has two levels of 60 rows, which lie far apart, and three of two rows. Under `nugget_by` or a `scale`, R's
`anova` gave it a p-value of 0.1, and so it did beside two levels of 15 (P21).

It judged the whole statistic by the heavy tails of the tiny levels. A right program finds these effects, and still
seldom finds one in flat data, even where a tiny level's nugget is estimated as zero.
"""

from _fits_in_r import printed
from scipy.stats import binom
from verdict import verdict

DATASETS = 60
rejected, of_two, *plain = printed(f"""
p <- function(seed, rows, effect, ...) {{
  set.seed(7000 + seed); n <- sum(rows)
  d <- transform(sites(n), term = factor(rep(seq_along(rows), rows)))
  d$value <- 10 + field(d, 0.05) + rnorm(n) * ifelse(rows < 10, 3, 1)[d$term] + effect * (d$term == 2)
  p_value(d, ...)
}}
rows <- c(60, 60, 2, 2, 2)
cat(sum(sapply(1:{DATASETS}, p, rows, 0, nugget_by = ~term) < 0.05, na.rm = TRUE), "")
cat(sum(sapply(2000 + 1:100, p, c(60, 2), 0, nugget_by = ~term) < 0.05, na.rm = TRUE), "")
typical <- function(...) median(sapply(1:3, p, ...))
cat(typical(rows, 3, nugget_by = ~term), typical(rows, 3, scale = ~term), typical(c(15, 15, 2), 4, nugget_by = ~term))
""")
verdict(
    binom.sf([rejected - 1, of_two - 1], [DATASETS, 100], 0.05).min() < 0.02 or not all(p < 0.02 for p in plain),
    f"plain effects have p = {plain}; of {DATASETS} flat means, anova rejects {rejected:.0f}; "
    f"of 100 with two levels, {of_two:.0f}",
)
