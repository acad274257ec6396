"""An anisotropic fit of 132 nearly uncorrelated sites says `converged` at a ratio of 6e-5, and a peak at another angle is 1.97 higher.

Both are peaks of chance, each far less than a degree wide, and the fit warns that there may be others. A right
program finds the higher one.
"""

from _fits_drawn import faults_of
from verdict import verdict

faults = faults_of(7006, 517, (100, 220))
verdict(bool(faults), f"faults: {faults}")
