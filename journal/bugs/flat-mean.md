# R found effects in flat data

**How it showed.** `anova` and `summary` rejected a true flat mean in about a fifth of datasets. Withholding the p-value of a term that is too smooth mended that only where the fit saw the field.
In small surveys and on weak fields the tests still failed. Found by the audit of 04f2766.

**Cause.** They took the covariance as known. Maximum likelihood shrinks the variance when there are few rows for each coefficient. And a fitted trend absorbs a weak field, whose estimate then vanishes:
the very fits that mislead look as if their rows were independent.

**Fix** (`clients/r/R/reference.R`). A statistic is scaled for the rows that the parameters use up, and compared with an F distribution, which is exact for a linear model with independent noise.
Unless the field is plain (20 above noise alone in the log-likelihood) and the term is worth 200 observations, the degrees of freedom fall towards 3 with the share of the term that a quadratic in the coordinates explains.
That share depends on the design alone, so the trend cannot hide it. `confint` and `drop1` use the same distribution, and `add1` sends you to `anova`. The numbers 20 and 3 are not derived; we chose them, and then measured.

The percentage of flat datasets that are rejected at the 5% level, before and after. The field is exponential with variance 1, in the unit square.

| Rows, range, nugget | Datasets | Trend, by likelihood ratio | Trend in x, by Wald | Six levels, by Wald | A random covariate | Interval for x misses 0, after |
|---|---|---|---|---|---|---|
| 30, 0.05, 1 | 200 | 5, 0 | 7, 0 | 25, 8 | 13, 7 | 0 |
| 30, 0.2, 0.1 | 200 | 19, 0 | 22, 4 | 22, 5 | 13, 5 | 4 |
| 60, 0.3, 2 | 200 | 22, 0 | 17, 5 | 14, 7 | 7, 4 | 5 |
| 120, 0.1, 0.3 | 130 | 5, 0 | 5, 0 | 15, 8.5 | 5, 4 | 2 |
| 250, 0.4, 15 | 130 | 16, 0 | 16, 3 | 4, 4 | 3, 3 | 3 |
| 500, 0.3, 30 | 130 | 21, 0 | 22, 5 | 4, 4 | 4, 3 | 5 |

With a range as long as the region or longer, such an interval still missed the intercept in 22 to 37% of simulated datasets, and a trend in 11 to 14%. So the 3 falls to 1 as the
term's independent observations fall from 36 to 12, and the misses to at most 7.5%. No p-value is given there in any case.

**Times and replicates** were overlooked at first. So the quadratic is now in the time too. And with the share of a term that is constant in each replicate, the degrees of freedom fall towards the number of replicates
less two, but no lower than for a trend. There are 120 rows and 300 datasets in each row here, with percentages before and after. A test without a p-value does not reject.

| Term | Nugget | The test rejects | The interval misses |
|---|---|---|---|
| A trend in time, with `spacetime` | 0.2 | 2.7, 1.3 | 23, 7 |
| | 4 | 21, 4 | 22, 4.3 |
| A covariate of four replicates | 0.2 | 0.3, 0.3 | 12, 2.3 |
| | 4 | 12, 3 | 14, 3 |

**Tests.** Three in R's `test-inference.R`, and `tests/bugs/fits/anova_rejects_a_true_flat_mean.py`.

Cost: power. On a weak field, a trend needs 3.2 standard errors to be found, and its interval is 1.6 times as wide.
