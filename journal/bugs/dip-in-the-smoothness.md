# A shallow dip in the smoothness hid a higher peak

**How it showed.** Case 8201:333 of `bench/inference.py peaks` said `converged` at a smoothness of 3, and was 1.5 higher at 10. Found by that search.

**Cause.** No point of the survey's grids led to the higher peak.

**Fix.** Up to 320 rows, the survey also climbs from its highest peak with the first field made as smooth as may be, and reaching as far.

**Test.** `tests/bugs/fits/a_dip_in_the_smoothness_hides_a_peak.py`.

Cost: one more climb in each such survey.
