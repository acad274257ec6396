"""R's `anova` finds an effect of a factor of 25 regions in four fifths of flat datasets.

The factor absorbs the field, whose estimate vanishes. A right program rejects about 5%.
"""

from _fits_in_r import judge_size

judge_size(6, """
d <- transform(sites(150), term = factor(5 * floor(5 * x) + floor(5 * y)))
p_value(transform(d, value = field(d, 0.15) + rnorm(150) + effect * (x < 0.4)))
""")
