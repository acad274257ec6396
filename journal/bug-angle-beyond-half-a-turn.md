# With the ratio fixed, a fit could report an angle outside 0 to 180

**How it showed.** Found by a tester of the numbers. `--fix ratio=0.3` gave angles such as -3.7 and 190.5. The model was right.

**Cause.** Such an angle is searched from -180 to 270, so that no bound is in its way. It was wrapped only if the ratio was free too.

**Fix.** The result is turned by a multiple of 180 degrees, and the angle's interval with it.

**Test.** `test_an_angle_that_is_fitted_alone_is_reported_within_half_a_turn` in `tests/test_models.py`.

Cost: the fit's history still has the angles as they were searched.
