# Expected standard errors scattered

**How it showed.** Found by a tester of the numbers. In 10 of 1,090 awkward drawn cases, a standard error from the expected information was over 25% off the dense one.
Half of those had a gradient's bound above 1, which gives them away. The others were by REML with covariates. With four stations and three covariates,
thirty models that agree to eight digits gave the variance standard errors from 0.85 to 2.2. With 600 sites, a weak smooth field and two covariates that follow it, the largest of twenty was 51% above the least.

**Cause.** The information is the [landmarks' own, which is exact, and the rest from random probes](../decisions/gradient.md#landmarks). The probes estimate a few large eigenvalues badly, and two things left those to them.
A field that is weaker than the noise shows in local means, and hardly at single sites. And under REML the landmarks' part is that of [the contrasts among them](reml-landmarks.md), so each term of the mean moves one direction to the probes.

**Fix,** in three parts.

- *Up to 28 sites or stations.* There the 30 probes span every direction, so combinations of them make up an orthogonal basis. A mean over that is the very expectation, also for the rows' deviations.
- *Pools* (`landmarks.rs`). There are now 2,048 spread landmarks, where there were 256. They are pooled into 256 local means, so the matrices that are factored are no larger. What each covariate
  varies within the pools is one more combination. Up to 448 sites nothing is pooled, and the information is exact. Those twenty standard errors now agree within 2%.
- *Repeats* (`optimizer/uncertainty.rs`). A gradient measures its own scatter, from products round cycles of four probes. If that is over 3% of a standard error, a fit evaluates its peak again with other probes,
  up to 48 times, and takes the mean. Six fits of a weak field at 9,000 sites had standard errors up to 37% apart, and now 10%.

**Left.** The pools hold 2,048 sites, so a field that only many thousands show is still left to the probes. A fit makes up for that, but the information of a single evaluation scatters:
at 12,000 sites, with a variance of a fiftieth of the nugget, the largest of twelve standard errors was 26% above the least. Pools of all the sites would take every entry of the matrix.

**So an evaluation withholds it** if the measured scatter is over 3%. More probes would mend the number, but the whole factor has a fixed 30, and the worst case here would need eleven times as many.
These are models that agree to eight digits: 40 for each weak field, and 10 for each other. An error is that of the worst standard error, against the mean of all.

| Field | Measured scatter | Error: root mean square; largest | Withheld at 3% | At 5% |
|---|---|---|---|---|
| a fiftieth of the nugget, 12,000 sites | 8.5 to 11% | 9.1%; 25% | 40 | 40 |
| the same, 6,000 | 6.5 to 10% | 6.6%; 16% | 40 | 40 |
| the same, 3,000 | 3.6 to 8.1% | 5.1%; 12% | 40 | 28, and 12% gets through |
| seven others, from a twentieth of the nugget, 1,000 to 8,000 sites | 0.1 to 2.2% | up to 3.1%; 6.5% | 0 | 0 |

The limit can also withhold a good estimate. It did for eleven parameters on 70 stations under REML, by one method of three, where the errors were about 1%.

Log-likelihoods, profile intervals and the observed information do not take their values from this estimate.

**Tests.** `test_the_information_of_a_few_stations_is_exact_under_reml` in `tests/test_gradient.py`, and `an_information_that_scatters_is_estimated_again` in `optimizer/tests.rs`. In `tests/bugs/numbers`,
`expected_errors_scatter_under_reml` and `a_weak_fields_errors_scatter_under_reml`. Beside those, `a_large_weak_fields_information_scatters`.

Cost: speed. A gradient generates up to five million more entries for each parameter, on one thread. On a crowded machine that took 30% longer below 900 sites, and 0.3 s longer from there to 3,000. The work does not grow beyond 2,048 sites.
A stored dataset keeps its format, and one that was stored before keeps its fewer landmarks.
