# R's `anova` found days and stations without an effect (partly open)

Independent testing of `anova` under `spacetime` found all three. Their tests are in `tests/bugs/fits`.

**Random days were tested against a lesser peak.** Flat days had p = 0.0003, where there was none before 219bf3f0. The [test of random days](bug-days-and-strips.md) starts from estimates that the days have distorted,
and its fit without the effects stayed at -266.94, where dense REML reaches -260.91. That model is now also fitted from the cluster's own start, and the larger p-value is given: 0.036.
That costs one more fit. Test: `random_days_are_tested_against_a_lesser_peak`.

**Stations in a lasting field.** With 20 stations, 8 days and a time range of 30, a factor of the stations was significant in 19 of 49 flat datasets. The mean takes up the stations' random effects and all that lasts of the field,
so nothing shows how far stations differ by chance. Such a term now gets no p-value (`hides_effects` in `clients/r/R/levels.R`), however plain its effect.
A fit whose effects are fixed, named or left out still gets one, and its size was not measured. Test: `anova_finds_stations_in_a_lasting_field`.

**Still open: days in a noisy, wide field.** With a range of 3, a time range of 0.3 and a nugget of 1, one of 38 flat datasets has p = 4e-9. REML finds a peak of chance at a range of 0.018, so `has_short_range` drops the views in time.
The test of random days gives 0.0097 there, so withholding what that test contradicts did not help. We also tried the larger of the two p-values. That gave 0.0097, but two real effects in
`anova_misses_a_plain_effect_of_the_day` went from 4e-6 and 4e-9 to 0.012 and 0.014, and that case failed. Neither was kept. `anova_is_certain_of_days_in_a_noisy_wide_field` is expected to fail.
