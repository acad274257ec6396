# A fit ended on the least smoothness, below a higher point

**How it showed.** Found by the search among combinations, as case 433138543:2465. A fit of 272 rows ended at a smoothness of 0.05, and said that this was its bound. A step beyond gained 0.027.

**Cause.** The search tries no smoothness below 0.05, though the model allows one.

It was worse than it looked. Of twelve drawn fits with far too small a fixed nugget, eleven ended there, and up to 5 below their peaks.

**First fix.** The bound gave way when the fit's own climb ended on it. Independent testing then showed that the climbs of tests and intervals still stopped there.
A true `nugget=0` got a statistic of 3.64 for 1.64, and the nugget's interval wrongly left out 0 in 12 of 29 noisy fields.

**Fix.** Every climb has one bound, 0.0005, from the start, and nothing gives way. A survey's grids still begin at 0.05. A test warns if its hypothesis ends on the bound, and an interval that the bound holds back has no end.

We had feared that weak data would wander down to it. Of 150 drawn fits of 40 to 300 rows, none changed by 0.02 or in whether it converged. Four of the 50 tests fell, one from 7.2 to 2.5. Of 400 ends of intervals, one was newly found and one newly lost.

**Tests.** In `tests/bugs/fits`: `a_fit_stops_on_the_least_smoothness_far_below_its_peak`, `the_bound_on_the_smoothness_hides_a_higher_peak`, `a_test_stops_on_the_least_smoothness_that_a_fit_passes` and `an_interval_stops_on_the_least_smoothness_that_a_fit_passes`.

Cost: those fits took 4% more evaluations, and 19% with a test of `nugget=0`.
