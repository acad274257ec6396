# Expected standard errors scatter under REML (open)

**How it shows.** Found by a tester of the numbers. In 10 of 1,090 awkward drawn cases, a standard error from the expected information was over 25% off the dense one.
Half of those had a gradient's bound above 1, which gives them away. The others were by REML with covariates. With four stations and three covariates,
thirty models that agree to eight digits gave the variance standard errors from 0.85 to 2.2.

**Cause.** The information is the [landmarks' own, which is exact, and the rest from random probes](gradient.md#landmarks). Under REML the landmarks' part is that of
[the contrasts among them](bug-reml-landmarks.md), so each term of the mean moves one direction to the probes. They estimate a few large eigenvalues badly.
With few stations those may be all that there are.

**What was tried.** Repeated evaluations of three cases showed scatter on both sides of the dense value, so no term is missing.

**Fix, for up to 28 sites or stations.** There the 30 probes span every direction, so combinations of them make up an orthogonal basis. A mean over that is the very expectation, also for the rows' deviations.

**Left.** With 29 to 100 stations, the largest of twenty or thirty such standard errors was at most 13% above the least, in ten models. But with 600 sites, a weak smooth field and two covariates that follow it, it was 51% above.
That would need more landmarks, whose cost grows as their cube.

Log-likelihoods, profile intervals and the observed information do not take their values from this estimate.

**Test.** `test_the_information_of_a_few_stations_is_exact_under_reml` in `tests/test_gradient.py`, and `tests/bugs/numbers/expected_errors_scatter_under_reml.py`.
Beside that, `a_weak_fields_errors_scatter_under_reml.py` is expected to fail.

Cost: none.
