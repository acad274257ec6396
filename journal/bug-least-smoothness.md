# A fit ends on the least smoothness, a little below a higher point (open)

**How it showed.** Found by the search among combinations, as case 433138543:2465. A fit of 272 rows ended at a smoothness of 0.05, and said that this was its bound. A step beyond gained 0.027.

**Cause.** The search tries no smoothness below 0.05, though the model allows one.

**Not fixed.** The bound was not moved. In six drawn fits with too little nugget, a smoothness of 0.04 gained nothing, and a lower bound would only move the same end.

**Test.** `fits/the_bound_on_the_smoothness_hides_a_higher_peak.py`, expected to fail.
