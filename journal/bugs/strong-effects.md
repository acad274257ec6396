# Random effects made ordinary fits quadratic

**Found by** the independent testing of the numbers.

**How it showed.** On 70,000 rows with 52 weekly effects as large as the field, each point went to the product by every entry. On 24,000 rows with effects of eight times the field, each point measured its forms again, which is quadratic too.

**Cause.** Three directions of Lemma 18 are small differences of large vectors: the residual, the intercept, and the sum of the indicators. The far field's errors are known vector by vector, so the triangle inequality made them up to 1e5 times too large.
Also, the pilot took the effects for noise, and a retry that missed by a few per cent was taken to have met the far field's floor.

**Fix.** The far field multiplies those directions themselves, as the first fit of the mean gives them, and its products are changed back (Lemma 72). Its tolerances follow the same vectors.
With effects, and over 1,024 sites, the pilot takes the model to fit, and a narrow second miss is tightened once more.

| Option that lost | Why |
|---|---|
| Take a rough fit of the levels out of the design | It needs a fit under `inv(Sigma)` and the ridge, so one for each point. Every query would have to know of the vectors' entries in the prior rows. It leaves the sum of the indicators |
| Only tighten the far field | The entries' rounding was 21 tolerances, and no tolerance lowers that |

Core-seconds of a first point, from one run each on a busy machine. The field has a variance of 1:

| Rows | Levels | Deviation of the effects | 5f7bdd7f | Now |
|---|---|---|---|---|
| 24,000, with REML and a gradient | 52 | 0.08 | 6.0 | 6.0 |
| the same | 52 | 8 | 78 | 5.5 |
| 24,000 | 400 | 3 | over 80 | 17 |
| 24,000 | 52 | 100 | | 4.3 |
| 70,000 | 52 | 1 | 145 to 216, as it was found | 12 |

[The independent review](../runs/review-of-lemmas-71-and-72.md) found a gap in the first version. Lemma 30 pools directions, which loses their weights' signs, and those were recombined afterwards. They are now pooled last (`directions_are_pooled_after_they_are_recombined`). No answer was seen outside its bound for it.

**Cost.** With effects, the sizes of the solutions wait for the first fit. Without, the graph is as it was, and the tolerances' summary has one more number.

**Not mended.** The sums `w'z` are still in double and vector by vector. With effects of 1,000 times the field's deviation they take 24 tolerances, and the forms are measured again. With 100 times they take a quarter of one.
A gradient's bound also still grows with the effects: it is 1.3 standard errors in the second row, where it was 2.9.

**Tests.** `numbers/random_effects_of_weeks_make_every_point_of_a_fit_quadratic` and `numbers/strong_random_effects_make_a_small_evaluation_twenty_times_as_slow` in `tests/bugs`. `likelihood/tests/far_field.rs` holds the answer and its gradient against the product by every entry.
