"""R's `anova` counts rows that a huge known noise has set aside as data, and so rejects too many flat means.

A right program rejects about 5%.
"""

from _fits_in_r import judge_size

judge_size(25, """
d <- transform(sites(38), term = gl(14, 1, 38), known = rep(c(0, 1e10), c(22, 16)))
p_value(transform(d, value = field(d, 0.05) + rnorm(38) + effect * (term == 1)), noise = ~known)
""")
