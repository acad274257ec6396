# R found effects in flat data, under the newer options

> Its reference knew nothing of kinds, scales, effects or slopes.

**Found by** the independent testing of statistics.

**How it showed.** `anova`, `summary` and `confint` rejected a true hypothesis in 18% of datasets under a slope with few knots, and in 19% under `nugget_by` with a weak field.

**Causes.** A field counted as plain if the fit was 20 above noise with one nugget, so what kinds, a scale, effects or slopes gained was credited to the field.
And a variance that only a few knots, levels or rows show was taken as known, though it is often estimated at zero in just the fits that mislead.

**Fix** (`clients/r/R/reference.R` and `components.R`).

- Under any of those options the cluster fits the model without its field, once, unless the variance and the range are both ten standard errors from zero. We first asked that of the variance alone, but a field of next to no range stands in for a nugget, and 11% were still rejected.
- Each such variance gives degrees of freedom by Satterthwaite's rule, from the design alone: the patches of a slope's surface, the levels, or the rows of a kind.
- A fit with `local` gets no p-values, as the manual says. A second pollutant's rows are weighed in their own unit, and a scale's parameters are moved by their standard errors, not in proportion.

The constants are chosen and then measured, not derived. A slope's coefficient on few knots has one degree of freedom, which is cautious: none of 120 datasets rejects. The case of unequal nuggets now rejects 4 of 90.
`tests/calibration.py terms` has nine designs, with 60 datasets each. They reject 0 to 4 times, and withhold the p-value in up to 43, where the term is too smooth for the data.

**Two gaps** were then found by the independent testing of this fix. With a column in both the mean and the scale, 11 of 60 flat datasets were rejected, since a scale had no part. So they were for one level of 78 rows among 24 of three, since each level counted in full.
A scale now has the degrees of freedom of its regression where the term rests, and effects have no more than their information at a variance of zero gives. Those designs reject 1 and 0 of 60.

**A third gap** was a lead of [the testing of format 24](../runs/testing-of-format-24.md#leads-of-the-last-testing). A term's contrasts pooled their degrees of freedom, as if its statistic were a ratio of sums. Over several tiny levels it is a sum of ratios, and one small variance inflates it.
So a Wald test's p-value was made at least the tail of a sum of squared t variables, one for each principal contrast (`unpooled_tail`). `nugget_by` had the same mistake. Tests of one coefficient, and of two fits, are as they were.

| Rows of the levels | In the mean and | Flat datasets | Rejected at 5% before | After |
|---|---|---|---|---|
| 91, 4, 5 | the scale | 400 | 45 | 20 |
| 51, 40, 4, 5 | the scale | 400 | 50 | 14 |
| 60, 30, 15, 6, 5, 4 | the scale | 200 | 42 | 7 |
| 111, 4, 5 | `nugget_by` | 200 | 30 | 9 |

The last two were drawn after the fix was written. An effect of three standard deviations in the two tiny levels was found in all of 200 datasets, before and after.

**That tail hid plain effects,** as the independent testing of the clients found. One t variable with one degree of freedom set the p-value of the whole sum, even with 12 standard errors between two large levels.
The statistic is now split among the principal contrasts, the best known first. Those with about equal degrees of freedom are summed, and the sums' tails are combined as chi-squares (`combined_tail`).

That alone rejected 11 of 100 flat datasets under `nugget_by`. A tiny level's nugget is often estimated as zero, and its contrast then seems to rest on a large level.
So the rows are also weighed with no nugget below the mean. A test of one coefficient had the same gap: with levels of 60 and 2 rows it rejected 12 of 100, and now rejects 2.

| Rows of the levels | In the mean and | Effect between the first two | Datasets | Rejected when pooled | By one sum | Now |
|---|---|---|---|---|---|---|
| 60, 60, 2, 2, 2 | `nugget_by` | 3 | 20 | 20 | 0 | 20 |
| 60, 60, 2, 2, 2 | the scale | 3 | 19 | 20 | 1 | 19 |
| 15, 15, 2 | `nugget_by` | 4 | 20 | 20 | 6 | 20 |
| 15, 15, 2 | the scale | 4 | 19 | 18 | 0 | 17 |
| 60, 60, 2, 2, 2 | `nugget_by` | 0 | 200 | 104 | 5 | 9 |
| 60, 60, 2, 2, 2 | the scale | 0 | 195 | 76 | 2 | 4 |
| 60, 60, 2 | `nugget_by` | 0 | 200 | 30 | 4 | 4 |
| 60, 30, 15, 6, 5, 4 | `nugget_by` | 0 | 200 | 48 | 8 | 5 |
| 60, 30, 15, 6, 5, 4 | the scale | 0 | 200 | 41 | 13 | 12 |

The table's datasets were new, and it was made before the pooled degrees of freedom got that second weighing. The column of datasets counts those with a p-value now; 20 or 200 were drawn.

**Cost.** One more fit for some summaries. Without a cluster, the field is taken to be weak.

**Tests.** `fits/anova_finds_an_effect_of_a_slope_whose_surface_has_few_knots`, `fits/anova_takes_unequal_nuggets_for_a_plain_field_and_finds_a_trend`, `fits/anova_takes_an_estimated_scale_as_known`, `fits/anova_finds_an_effect_of_one_large_level_among_small_ones`, `fits/anova_pools_the_variances_of_several_tiny_levels`, `fits/anova_misses_a_plain_effect_beside_tiny_levels`, and the study `terms` in `test_calibration_of_options.py`.
