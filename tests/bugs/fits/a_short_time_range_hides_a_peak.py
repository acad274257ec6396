"""A `spacetime` fit says `converged` 0.24 below a peak that an optimizer finds from the true parameters.

The first climb ends at a range in time below the step. The grids in space are laid only round that, where no two times
are correlated. A right program finds the higher peak.
"""

from _fits_drawn import faults_of
from verdict import verdict

faults = faults_of(7006, 466, (100, 220))
verdict(bool(faults), f"faults: {faults}")
