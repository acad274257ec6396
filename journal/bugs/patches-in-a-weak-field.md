# R found effects of patches, regions, days and stations in flat data

**How it showed.** `anova` rejected a factor of patches on a weak field in 10% of flat datasets, at the 5% level. A simulation for its fix showed that a factor of 9 regions was rejected in up to 39%, and one of 25 in up to 85%.
A tester of the numbers found the same for the day when days are replicates (43 to 80%), for a station's type (12 to 18%), and with rows that are set aside (14%). That tester also found that a large known noise withheld every p-value.

**Cause.** Each such term absorbs part of the field, so maximum likelihood makes the field too small, and the fit then looks as if its rows were independent. [The allowance for that](flat-mean.md) knew only
of smooth trends, and counted every row as an observation.

**Fix** (`clients/r/R/absorption.R` and `reference.R`).

- Rows are weighted by their variance, with the known noise, so one that is set aside counts for nothing. Their number is divided by the term's inflation, so rows at one station count as one.
- The sites of each replicate are halved into ever finer cells. Unless the field is plain, a term that is constant in `k` cells has `(k - 3a) / 8` degrees of freedom and at least 3,
  where the whole mean has `a` such contrasts. This depends on the design alone.
- If `a` is over 2.5, or there are fewer than four rows for each contrast, R fits the model again by REML, once. It takes REML's errors where they are larger, and at most Satterthwaite's degrees of freedom for them.
  A plain field with a hundred observations for each such contrast needs none of that.

The numbers are not derived. We chose them on a dense simulation, in which REML alone still rejected up to 18%, and the cells alone up to 67%. Then we measured through R on other seeds.
These are percentages, and a test without a p-value does not reject. The rule for few rows came last, and only the last row was run with it. It can only raise a p-value.

| Term | Rows | Datasets | Wald | Likelihood ratio | An interval misses | No p-value |
|---|---|---|---|---|---|---|
| Patches of three levels | 150 | 200 | 2.5 | 2 | 6.5 | 0 |
| 9 regions | 150 | 130 | 4.6 | 0.8 | 6.9 | 24 |
| 25 regions | 150 | 200 | 5 | 1.5 | 5 | 0.5 |
| 20 days; 40; 60 | 160; 320; 900 | 200; 131; 100 | 0; 0; 2 | 0 | 1.5; 0; 5 | 2; 0; 0 |
| A slope for each of 10 days | 150 | 200 | 0.5 | 0 | 4.5 | 1 |
| 15 stations of 2 types; 7; 4 | 30; 30; 150 | 300 each | 0.7; 1.3; 0.3 | 0.3; 0; 0 | 0.7; 2; 1.7 | 4; 40; 55 |
| 10 levels, with 16 rows set aside | 40 | 399 | 5.3 | 2.3 | 5.8 | 0 |

A white covariate in the same fits was rejected in 3 to 8.5%. Regions that differ by 1.4 standard deviations of a row were found in 90% of 130 datasets.

**Tests.** In `tests/bugs/fits`: `anova_finds_patches_in_a_weak_field`, `anova_finds_an_effect_of_regions`, `anova_finds_an_effect_of_the_day`, `anova_counts_rows_and_not_stations`,
`anova_counts_rows_that_are_set_aside` and `known_noise_withholds_every_p_value`.

Cost: power, above all for days and stations, whose tests are now far below their level. With such a mean, the first `anova`, `drop1` or `confint` needs a cluster, as do the p-values of a `summary`. It takes a fit, and an evaluation for each free parameter.
