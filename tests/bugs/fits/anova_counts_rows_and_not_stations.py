"""R's `anova` finds an effect of a station's type in a fifth of flat datasets or more, if each station was measured twice.

The error of such a term is known from the stations only. A right program rejects about 5%.
"""

from _fits_in_r import judge_size

judge_size(16, """
s <- transform(sites(15), term = gl(10, 1, 15))
d <- transform(s, value = field(s, 0.02) + effect * (term == 1))[rep(1:15, 2), ]
p_value(transform(d, value = value + rnorm(30, sd = 0.2)))
""")
