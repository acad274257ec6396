# R found effects of days in a spacetime model, and of strips under anisotropy

**How it showed.** Found by a tester of the answers. With `covariance = "spacetime"`, `anova` found an effect of the day in 95 of the 370 flat datasets that got a p-value, and in 55 at the 0.1% level.
Under anisotropy it found an effect of a survey's rows in 21 of 96. Where REML's range ran off, a large effect had p = 1. And `summary` of a saved fit with such a factor failed if no cluster could be reached.

**Cause.** [The cells that count what a mean absorbs](bug-patches-in-a-weak-field.md) took their shape from the fitted `range / time_range`, and were square in space. A mean that absorbs the field distorts that fit.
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

**Left (open).** A tester of this fix found that it costs far more power where the field's range is short: an effect of 1.5 was found in 1 of 74 datasets, where it had been in all, and at the right size.
The view of time alone leaves three degrees of freedom, however little a day's rows are correlated. The fix stays, as false effects are the worse error. There was no time to try another.
`anova_misses_a_plain_effect_of_the_day` is expected to fail.

Cost: power, in spacetime and anisotropic models. With 8 sites a day these tests are far below their level, and an effect of 3 was found in 35 of 66 datasets, where it had been in 45. More of these fits are run again by REML.
