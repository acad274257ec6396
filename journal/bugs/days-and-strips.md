# R found effects of days in a spacetime model, and of strips under anisotropy

**How it showed.** Found by a tester of the answers. With `covariance = "spacetime"`, `anova` found an effect of the day in 95 of the 370 flat datasets that got a p-value, and in 55 at the 0.1% level.
Under anisotropy it found an effect of a survey's rows in 21 of 96. Where REML's range ran off, a large effect had p = 1. And `summary` of a saved fit with such a factor failed if no cluster could be reached.

**Cause.** [The cells that count what a mean absorbs](patches-in-a-weak-field.md) took their shape from the fitted `range / time_range`, and were square in space. A mean that absorbs the field distorts that fit.
The cells were then never cut along time, nor along a strip, and so the bias hid itself.

**Fix** (`views` in `clients/r/R/absorption.R`). The cells depend on the design, and on which stretches the model allows. They are cut in space alone, in time alone, and under anisotropy along each coordinate alone.
For each term of several columns they are also cut in the stretch that makes its levels round, and under anisotropy across their narrowest direction. The least degrees of freedom count.

If REML makes a term's errors ten times larger, its field can mimic any effect, and the p-value is withheld with that reason. A `summary` withholds those for which no cluster runs the fit by REML.

These are counts on fresh seeds, of Wald tests at the 5% level. The variance is 1 and the nugget 0.3. The effect is added to every other level. No flat dataset had p < 0.001.

| Term | Rows | Datasets | With a p-value | Rejected | An effect of 3 is found | Of 5 |
|---|---|---|---|---|---|---|
| 20 days; 8; 40 | 160; 160; 600 | 405; 142; 76 | 337; 25; 76 | 0; 1; 1 | 187; 24; 73 | 291; 24; 76 |
| 20 days at the same sites; 40 | 160; 600 | 179; 43 | 116; 40 | 0; 2 | 72; 40 | 95; 40 |
| 4 kinds of day | 160 | 179 | 119 | 0 | 119 | 119 |
| 20 stations over time | 160 | 141 | 46 | 1 | 21 | 39 |
| 20 rows; 40 | 160; 600 | 324; 34 | 131; 29 | 0; 1 | 64; 28 | 115; 29 |
| 20 slanted rows, with a free angle | 160 | 31 | 10 | 0 | 7 | 8 |
| 10 bands; slanted, with a free angle | 160 | 123; 70 | 33; 18 | 1; 1 | 29; 11 | 31; 14 |

A white covariate in the same fits was rejected in 72 of 1,747.

**Tests.** In `tests/bugs/fits`: `anova_finds_an_effect_of_the_day_in_spacetime`, `anova_finds_an_effect_of_strips` and `a_summary_needs_a_cluster`.

**Found by a tester of this fix.** It cost far more power where the field's range is short: an effect of 1.5 was found in 1 of 74 datasets, with p about 0.1, where it had been found in all.
The view of time alone left three degrees of freedom, however little a day's rows are correlated.

An effect of the day looks much like a field of long range that is new each day, and REML's estimate of the range does not tell them apart: it was short in a tenth of the flat datasets above.
So if that estimate is under a third of the spread of a level's sites, the cluster fits the model once more, with the range held at that spread (`has_short_range`). If that lowers the log-likelihood by 2.5, the stretched views are dropped.
Otherwise a p-value over 0.05 is withheld, with its reason, if it would be under 0.001 without those views. We also tried the errors of such a rival field at the upper end of its variance. That rejected 87% of flat datasets with a range of 1.

These are fresh seeds, with 160 rows. Unless a row says otherwise, the range is 0.3 and the time range 0.2. Withholding cannot raise the size, and anisotropic models get nothing else.

| Design | Datasets | Rejected | An effect of 1.5 is found; withheld; missed |
|---|---|---|---|
| 20 days; range 0.05, time range 5 (the tester's) | 60 | 2 | 19; 41; 0 |
| 20 days | 116 | 0 | 8; 29; 79 |
| 8 days; 40; 4 kinds of day | 56; 60; 60 | 0 | |
| 20 days at the same sites; with times of day; 20 stations | 60; 58; 58 | 0 | |
| 20 days with a nugget of 2 | 60 | 1 | 1; 27; 32 |
| 20 days; range 0.12; range 0.1 and time range 3 | 56; 56 | 2; 1 | |
| 20 days; range 1 | 60 | 4 | 9; 15; 36 |

Two of these 760 flat datasets had p < 0.001. The test stays cautious: one more dataset like the tester's, in degrees, had p = 0.13. Test: `anova_misses_a_plain_effect_of_the_day`.

**A cautious p-value is only a bound.** That dataset had p = 0.0011 without the stretched views, just too large to be withheld. We first guessed that this second p-value is a lower bound, and raised the limit to 0.05.
But it is cautious too. The p-value that takes the fitted covariance as known errs the other way. So now there is none if that one is under 0.05, and the cautious one is over 0.05 and three times as large.
These are 40 fresh datasets a row, of 20 days and 160 rows. With the true covariance, a test finds an effect of 1.5 in 119 of the 120.

| Range; time range | It is found | It was missed | Missed with a limit of 0.05 | Missed now | Flat datasets with a p-value: before; now |
|---|---|---|---|---|---|
| 0.05; 5 | 9 | 3 | 2 | 0 | 40; 35 |
| 0.12; 1 | 0 | 10 | 5 | 0 | 27; 18 |
| 0.3; 0.2 | 0 | 27 | 22 | 0 | 32; 3 |

In the last design the test had no power, so its large p-values said nothing. Test: `anova_misses_an_effect_of_the_day_in_degrees`.

**Still open: the withheld p-values.** A fit with the days in its mean distorts the field, so we tried the covariance of a fit without them, in an F test by dense algebra. It rejected 1 of 60 flat datasets,
but found an effect of 1.5 in none of 60: the field takes the effect over.

**The days as random effects** (`clients/r/R/levels.R`) absorb nothing, and leave one parameter to test. So where a p-value would be withheld, the cluster tests that variance by REML, and its p-value is given if it is under 0.05.
It is for a factor of at least 8 levels, in a model without other effects. Under anisotropy it gave 0.002 for flat strips, so it is not used there. These are fresh seeds, with 160 rows:

| Range; time range | Flat datasets rejected, of 100 | An effect of 1.5 is found, of 40 | Before, on other seeds | The most that a test could find |
|---|---|---|---|---|
| 0.05; 5 | 6 | 30 | 9 | 84% |
| 0.12; 1 | 2 | 7 | 0 | 74% |
| 0.3; 0.2 | 3 | 6 | 0 | 26% |
| 1; 0.2 | 7 | | | |
| 0.5; 0.5, with 8 days | 2 | | | |

No flat dataset had p < 0.001, and each effect that was not found was withheld. The last column is Neyman and Pearson's test between Gaussian effects of that size and the flat model that is most like them, with both known.
So in the third design no test can find most such effects. In the second one might. `anova_withholds_what_random_days_show` passes, and `anova_withholds_a_plain_effect_of_the_day`, with two of six, is expected to fail.

Cost: power, in spacetime and anisotropic models. With 8 sites a day these tests are far below their level, and an effect of 3 was found in 35 of 66 datasets, where it had been in 45. More of these fits are run again by REML, and some twice.
Of the tester's plain effects, two in three get no p-value unless the range is fixed.
