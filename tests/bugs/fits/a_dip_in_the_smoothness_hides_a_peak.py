"""A fit of 164 rows says `converged` at a smoothness of 3, and a peak at a smoothness of 10 is 1.5 higher.

A right program finds it.
"""

from _fits_drawn import faults_of
from verdict import verdict

faults = faults_of(8201, 333, (100, 200))
verdict(bool(faults), f"faults: {faults}")
