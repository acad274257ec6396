# A ratio on its bound had a tiny standard error, and the angle had none

**How it showed.** Found by a tester of the fits, on stripes at 40 degrees. The fit warned that the ratio was at its lower bound, and yet gave it a standard error of 0.6%.

**Cause.** The search has two Cartesian axes in place of the ratio and the angle. Each axis that was not on a bound was reported as the parameter in its place. But either one on a bound puts the ratio there.

**Fix** (`Directions::estimates`). If only one of the two is inside its bounds, it is reported as the angle.

**Test.** `tests/bugs/fits/a_ratio_on_its_bound_has_a_standard_error.py`.

Cost: none.
