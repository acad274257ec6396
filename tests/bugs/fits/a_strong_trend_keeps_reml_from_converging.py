"""A REML fit of 142 sites, whose strong trend is not in the mean, ends unconverged at a range far beyond the region.

Its likelihood rises towards an endless range, until double precision cannot vouch for it. The fit says so. A right
program converges, or ends on a bound of the range.
"""

from _fits_drawn import fit_of
from verdict import verdict

fit = fit_of(7006, 687, (100, 220))
verdict(not fit["converged"], f"converged: {fit['converged']}; warnings: {fit.get('warnings')}")
