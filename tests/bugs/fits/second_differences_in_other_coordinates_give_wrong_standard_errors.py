"""A user searches on the sill and the nugget's share of it, or on the practical range `sqrt(8 nu) * range`, with R's
`nlm(hessian = TRUE)`. It ends at the peak, but its standard errors are 0.3 to 1.6 times the true ones, or NaN.
Nothing warns.

The cause: one step of such a search moves two of Cholla's parameters, and only rectangles along single parameters
get the observed curvature. The rest of the stencil mixes Fisher's information with noise. api.md says that "the
standard errors of R's `nlm` ... are right" (N83). A right program gives those of `precision = "double"`. The
control searches on logarithms.
"""

import numpy as np
from _maps_common import node, r
from verdict import verdict

CODE = """set.seed(%d); n <- 400; d <- data.frame(x = runif(n, 0, 100), y = runif(n, 0, 100))
apart <- as.matrix(dist(d)) / 10
field <- 2^0.2 / gamma(0.8) * apart^0.8 * besselK(apart, 0.8); diag(field) <- 1.2
d$value <- 5 + drop(t(chol(field)) %%*%% rnorm(n)); peak <- unname(cholla(value ~ 1, d)$parameters)
to <- function(p) %s; from <- function(q) %s
errors <- function(precision) {
  loglik <- cholla_likelihood(value ~ 1, d, precision = precision)
  suppressWarnings(sqrt(diag(solve(nlm(function(q) -loglik(from(q)), to(peak), hessian = TRUE)$hessian))))
}
errors("mixed") / errors("double")"""
SILL = "c(p[1] + p[4], p[2:3], p[4] / (p[1] + p[4]))", "c(q[1] * (1 - q[4]), q[2:3], q[1] * q[4])"
PRACTICAL = "c(p[1], p[2] * sqrt(8 * p[3]), p[3:4])", "c(q[1], q[2] / sqrt(8 * q[3]), q[3:4])"

with node() as folder:
    assert abs(r(folder, CODE % (6, "log(p)", "exp(q)")) - 1).max() < 0.03, "the control"
    found = np.array([r(folder, CODE % (1, *SILL)), r(folder, CODE % (6, *PRACTICAL))])
verdict(
    not abs(found - 1).max() < 0.05,
    f"standard errors over the true ones, by sill and by practical range: {found.round(2).tolist()}",
)
