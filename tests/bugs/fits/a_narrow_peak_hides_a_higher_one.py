"""An anisotropic fit of 132 nearly uncorrelated sites says `converged` at a ratio of 6e-5, and a peak at another angle is 2.48 higher.

Both are peaks of chance, about a degree wide. A right program finds the higher one.
"""

from _fits_drawn import fit_of
from verdict import verdict

HIGHER = 433.12

fit = fit_of(7006, 517, (100, 220))
verdict(not fit["converged"] or fit["loglik"] < HIGHER - 0.2, f"it ends at {fit['loglik']}, converged: {fit['converged']}")
