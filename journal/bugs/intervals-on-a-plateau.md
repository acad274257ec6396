# Profile intervals that ended on a plateau

**How it showed.** Found by a tester of the numbers. A 95% interval ended where the profile had fallen by 0.0 to 1.7, and not 1.92, with no warning.
That happened in about one of four small fits to awkward data. One interval of a nugget left out its own estimate.
With the ratio fixed, angles such as -5 and 190 were reported.

**Causes, and the fix of each.**

- The search ended once its step was short in standard errors. On a plateau every step is. The step must now also move the parameter by less than 5%.
- The least nugget that is tried is a share of the sill, so a growing variance pushed the nugget up, and that used up the drop.
  The search for an end now keeps that floor below a hundredth of the nugget's standard error, and suits its coordinates to each point, as a climb does.
  A climb too drops a floor that is over one standard error, where it used to warn that the nugget was on its bound.
- Under REML the variance and the range can grow together for ever. The bound on the range then stopped the variance, and that passed for its end.
  An end is now open if the parameter would go further without the bounds that only the search has.
- The survey followed another ridge out to a model that the exact evaluation refused, and that ridge was forgotten. Such an end is now "not found".
- From a doubtful field, the survey's search and the exact one could take different ridges. The exact one now also starts where the survey's ended.
- An end may not lie behind a model that is known to be inside the interval.
- Beside a fixed ratio the angle is searched from -180 to 270, so that it has no jump. It is now brought within 0 to 180 where it is reported.

**Checked** on fresh drawn cases of 30 to 90 rows, with every finite end against a fit with the parameter fixed there. Of 99 fits, 25 had an end that was short (29 of 400 ends).
Now none has (0 of 351). Open ends went from 244 to 274, and those not found from 16 to 35.

**What remains.** No search can promise the furthest of all ridges. Above 320 rows, other ridges are [sought only for a weak field](short-intervals.md).
A floor that refused points have raised stays, and a fit that ends beside it, with a sill of about 1e13 times its nugget, has its nugget on that bound.
Its warning said that the data show no measurement error. If they can tell the floor from zero, it now says that no smaller nugget could be tried
(`a_floor_that_the_data_tell_from_zero_is_not_called_no_measurement_error` in `optimizer/tests.rs`).

**Not a bug.** With three repeated sites, a test rejected a true small nugget in 6 of 53 datasets at the 5% level. The dense likelihood ratio rejects 6 of those 53 too,
and 68 of 1,000. That is how good the chi-squared distribution is with three contrasts.

**Tests.** In `tests/bugs/fits`: `an_interval_ends_on_a_plateau`, `the_nuggets_floor_cuts_an_interval_short`, `a_refused_ridge_leaves_an_interval_short`,
`a_long_field_hides_its_nugget` and `a_fixed_ratio_lets_the_angle_pass_180`.

Cost: speed. Those small fits, with an interval for every parameter, take about 55% more evaluations, as a plateau is now crossed. An end may take 40, where it took 25.
Some ends that were wrong are now null, though a finite one exists among models too nearly singular to evaluate.
