# Turns widen the bound on smooth spheres

> With little noise, the rounding of turns caused retries and refusals. They are now taken only where it is negligible.

**Found by** the independent review of the far field, before any release had [turns](../decisions/far-field-turns.md).

**How it showed.** With a smoothness of 2.5 and a nugget of 1e-5, the term `slack` rose from 0.128 tolerances to 0.746, and the evaluation took a second attempt and six times as long.
Another, with a nugget of 2e-6, was refused as `too_large`, where 252daf64 answers. No answer was wrong.

**Cause.** Lemma 14(f) charges an entry `(1 + Λ)e`. That raises `Errors::moved` and `Errors::gain` 6.5 and 9 times, and the bound on the residual `z` takes them at their worst. No sample or tighter tolerance lowers that.
It grows as the sites over the nugget, and only the forms' rounding had been looked at, on a noisy field.

**Fix.** An operator has turns only if it is told to, so regional means and panels have none. The task that announces the tolerances also decides on turns, so all nodes agree. It allows none

- with a noise below 0.01 of the scaled variance;
- for a map, whose means are charged the error in `z` in full;
- for a gradient with a weak derivative;
- in a second pass, or after an attempt has missed;
- if `d(2|F| + d)` is above a quarter of the far field's aim, or about 0.03 tolerances. Here `d = 12,000 e |x| √(n / noise)` is a forecast, and no bound relies on it. On spheres of 20,000 to 800,000 sites the true factor was at most 11,500.

The benchmark's sphere keeps its turns. Late on a path it comes to 0.07 of the aim with 204,800 sites, and 0.17 with 800,000.

These are `slack` in tolerances, on the whole globe unless it says otherwise:

| Sites | Smoothness | Nugget | | 252daf64 | Now | Turns |
|---|---|---|---|---|---|---|
| 22,142 | 2.5 | 9e-6 | the review's | 0.128 | 0.106 | no |
| 42,472 | 2.5 | 2e-6 | the review's, in towns; both answer at the fourth attempt | 0.799 | 0.792 | no |
| 60,000 | 1.5 | 1e-4 | | 0.071 | 0.069 | no |
| 24,000 | 2.5 | 1e-4 | a fitted mean | 0.024 | 0.021 | no |
| 24,000 | 1.5 | 1e-4 | a map | 0.090 | 0.078 | no |
| 24,000 | 2.5 | 0.02 | a fitted mean, or a gradient | 0.001 | 0.002 | yes |
| 40,000 | 2.5 | 0.02 | | 0.002 | 0.004 | yes |

**Cost.** Those requests lose the gain of turns, about a tenth. Where turns are taken they still add to `slack`, which was then at most 0.013 tolerances.

**Tests.** In `crates/likelihood/tests/terms.rs`, `a_smooth_sphere_with_little_noise_is_not_charged_for_turns` and `turns_are_taken_with_noise_but_not_for_a_map_a_weak_gradient_or_a_retry`.
