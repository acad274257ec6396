# With a trend in the mean, 95% intervals of the range missed in a third of datasets or more

**How it showed.** Maximum likelihood, 100 scattered sites, and an exponential field whose range is 0.3 of the region. A test of the true range or variance rejected 9% of datasets with an intercept,
31 to 33% with a linear trend, and 74% with a quadratic one. The profile intervals missed as often. Ten random covariates did the same to the nugget, in 15%. Under REML all of these were right.
Found by the [checks on other designs](../runs/fits-checked.md).

**Cause.** The fitted mean absorbs the field's long scales, and the plain likelihood does not know that. The bias is a standard error or more, and more sites in the same region do not lessen it.

**Fix.** The restricted log-likelihood is the plain one plus half the log-determinant of the coefficients' covariance, which every evaluation already has. Call the rise of that term from the peak to
another model the *bias* (`Scale::bias`). If it is above 0.5, a test's p-value is that of the statistic less twice the bias, and the floor of an interval's end sinks by it. Below 0.5 nothing changes.

We compared six rules on a dense grid in NumPy, with 1,000 datasets in each of 32 designs, of which the three above are some. Without a threshold, this rule rejected at most 6.3% in all designs but one, where it
rejected 8.6%: the quadratic trend above. Barndorff-Nielsen's first-order shift of the signed root left 13% there. [The program's own sizes](../runs/fits-checked.md) are for fewer designs.

The warning was at first left out where both p-values underflow to 0. The search among combinations found that, in case 540980233:1697.

**Tests.** `a_trend_shrinks_intervals_of_the_field` and `an_absorbing_mean_goes_unsaid_beside_a_p_value_of_zero` in `tests/bugs/fits`. The search among combinations holds such a p-value against the dense restricted likelihood.

Cost: a test takes no more evaluations. The upper end of a long range or its variance now often does not exist, as under REML, and finding that out takes 10 to 25 evaluations.
