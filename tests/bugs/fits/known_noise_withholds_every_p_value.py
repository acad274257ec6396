"""With known noise above the field's variance, R withholds the p-value even of a white covariate, and calls the term too smooth.

The data are worth hundreds of independent observations of it. A right program gives about the p-value that it has when the nugget takes that noise.
"""

from _fits_in_r import printed
from verdict import verdict

known, control = printed("""
set.seed(1)
d <- transform(sites(400), term = rnorm(400), known = 4)
d$value <- 0.7 * field(d, 0.02) + rnorm(400, sd = 2) + 0.5 * d$term
cat(p_value(d, noise = ~known), p_value(d))
""")
verdict(not 0.1 < known / control < 10, f"p is {known:.2g} with known noise, and {control:.2g} with that noise in the nugget")
