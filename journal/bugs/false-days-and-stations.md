# R's `anova` found days and stations without an effect

Independent testing of `anova` under `spacetime` found all three. Their tests are in `tests/bugs/fits`.

**Random days were tested against a lesser peak.** Flat days had p = 0.0003, where there was none before 219bf3f0. The [test of random days](days-and-strips.md) starts from estimates that the days have distorted,
and its fit without the effects stayed at -266.94, where dense REML reaches -260.91. That model is now also fitted from the cluster's own start, and the larger p-value is given: 0.036.
That costs one more fit. Test: `random_days_are_tested_against_a_lesser_peak`.

**Stations in a lasting field.** With 20 stations, 8 days and a time range of 30, a factor of the stations was significant in 19 of 49 flat datasets. The mean takes up the stations' random effects and all that lasts of the field,
so nothing shows how far stations differ by chance. Such a term now gets no p-value (`hides_effects` in `clients/r/R/levels.R`), however plain its effect.
Test: `anova_finds_stations_in_a_lasting_field`.

**With the effects fixed, named or left out,** 12 of 24 such datasets were still rejected, in each of the three ways. Named effects that the mean takes up now count as the default ones do, and so does an estimated static field, drift or second field.
Otherwise REML is run once more, with the time range held at the span of the data. Unless that is ruled out there is no p-value. With a known time range, 1 of 24 was rejected, so that is left alone. Test: `anova_finds_stations_beside_their_named_effects`.

**Days in a noisy, wide field.** With a range of 3, a time range of 0.3 and a nugget of 1, one of 38 flat datasets has p = 4e-9. REML finds a peak of chance at a range of 0.018, so `has_short_range` drops the views in time.
The test of random days gives 0.0097 there, so withholding what that test contradicts did not help. We also tried the larger of the two p-values. That gave 0.0097, but two real effects in
`anova_misses_a_plain_effect_of_the_day` went from 4e-6 and 4e-9 to 0.012 and 0.014, and that case failed. Neither was kept.

The cause is that a wide field, once ruled out at the level of 0.013, was taken as impossible. That dataset ruled it out by 2.6 in the log-likelihood, and the real effects by only 4.0 to 5.9, so their tiny p-values were unfounded too.
A p-value is now at least the smaller of two: the wide field's own, and the term's if the field is wide. That gives 0.011, and needs no further fit or threshold. The case for real effects [was changed](../runs/changed-tests.md). Test: `anova_is_certain_of_days_in_a_noisy_wide_field`.

**Measured** by `tests/calibration.py anova`, on fresh seeds. Each cell has the count before, and now.

| Scene | Datasets | Under 0.05 | Under 0.01 | Under 0.001 |
|---|---|---|---|---|
| flat days, wide field | 60 | 6; 6 | 0; 0 | 0; 0 |
| flat days, range 0.5 | 60 | 1; 1 | 0; 0 | 0; 0 |
| days with an effect of 1.5 | 20 | 12; 12 | 10; 10 | 9; 5 |
| flat stations, lasting field, 8 days | 20 | 7; 0 | 2; 0 | 0; 0 |
| flat stations, lasting field, 30 days | 12 | 0; 0 | 0; 0 | 0; 0 |
| stations with an effect of 1.5, 30 days | 12 | 9; 9 | 3; 3 | 3; 3 |

The false certainty about days is too rare to show in these 120 datasets. Cost: a factor of the stations takes up to two more fits. With only 8 days, an effect of 1.5 was found in 10 of 24 datasets, which is no more often than a flat lasting field was. It is now withheld in 12 of 12.
