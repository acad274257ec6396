"""R's `anova` finds an effect of the day in half of flat datasets, if the days are the replicates. The field is strong.

Each day's intercept absorbs that day's field, whose estimate shrinks. A right program rejects about 5%.
"""

from _fits_in_r import judge_size

judge_size(12, """
day <- function(nth) { d <- sites(8); transform(d, term = factor(nth, 1:20), value = field(d, 0.3) + rnorm(8, sd = 0.5) + effect * (nth %% 2)) }
p_value(do.call(rbind, lapply(1:20, day)), replicate = ~term)
""")
