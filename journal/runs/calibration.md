# What the statistics mean

> How often tests, intervals and screenings err on data drawn from their own model.

**Problem.** The tests compared each answer with dense algebra of the same formula, so they could not see a formula that misleads.
[A true shift was rejected in every dataset](../bugs/surplus-jacobian.md) while all of them passed.

**Method.** `tests/calibration.py` draws data from a model, fits or screens them with that model on a real node, and counts events.
`tests/test_calibration.py` is its quick form in CI.

## Tests at 5%, and intervals at 95%

Of 3,300 true hypotheses, 3.5% were rejected, and 3.5% of the intervals missed. No scene is above 5% by more than chance. The seeds start at 50,000. The smoothness was fixed at the truth.

| Scene | Datasets | Rejected | Interval too low | Too high | No upper end |
|---|---|---|---|---|---|
| `bivariate` | 100 | 6 | 3 | 3 | 29 |
| `effects` | 100 | 6 | 6 | 1 | 0 |
| `effects_reml` | 100 | 5 | 5 | 1 | 0 |
| `logs_range` | 100 | 4 | 1 | 3 | 0 |
| `nested` | 100 | 4 | 1 | 0 | 70 |
| `network` | 100 | 5 | 3 | 2 | 0 |
| `no_effects` | 100 | 2 | 0 | 1 | 0 |
| `nugget_reml` | 200 | 8 | 4 | 4 | 0 |
| `nugget_terms` | 200 | 5 | 3 | 2 | 0 |
| `nuggets` | 100 | 3 | 2 | 1 | 0 |
| `range` | 200 | 9 | 7 | 2 | 1 |
| `range_noise` | 200 | 7 | 6 | 1 | 10 |
| `range_reml` | 200 | 8 | 2 | 6 | 2 |
| `ratio` | 100 | 3 | 2 | 1 | 0 |
| `replicates` | 100 | 4 | 2 | 2 | 0 |
| `separable` | 100 | 4 | 4 | 0 | 0 |
| `shift` | 100 | 3 | 1 | 2 | 0 |
| `shift_aside` | 100 | 2 | 2 | 0 | 2 |
| `shift_aside_reml` | 100 | 2 | 2 | 0 | 2 |
| `shift_noise` | 100 | 1 | 0 | 1 | 0 |
| `shift_reml` | 100 | 3 | 1 | 2 | 0 |
| `shift_separable_reml` | 100 | 4 | 4 | 0 | 0 |
| `shift_skewed_1` | 100 | 4 | 4 | 0 | 0 |
| `shift_skewed_2` | 100 | 4 | 4 | 0 | 0 |
| `shift_skewed_4` | 100 | 0 | 0 | 0 | 0 |
| `shift_skewed_4_few` | 100 | 1 | 1 | 0 | 0 |
| `shift_terms` | 100 | 4 | 1 | 3 | 0 |
| `spacetime` | 100 | 6 | 6 | 0 | 23 |

Where the logarithms vary by 4, the [allowance for the pole](../bugs/shift-near-its-pole.md) is too generous: 1 rejection in 200.
In each scene with rows set aside under logarithms, two fits were refused, since such a row had no logarithm at the others' shift.

## Peaks of panels

Each panel was fitted as drawn, shuffled in other units, and from the truth. Of 240 `network` panels and 100 `separable` ones, all converged, and no fit was over 0.1 from either of the other two.
Forty networks are from seed 1,000, and the rest from 50,000; a run of 300 was stopped after 200. They have 15 to 150 stations, so the method for large panels was not tried.

## Screenings

From seed 60,000, with 100 networks of each shape, clean and with one planted fault. One row in 16,000 would be 11, 92 and 13.

| Stations x times | Sound rows flagged | Networks with a sound stretch flagged | Faulty rows missed | Flagged beside the fault |
|---|---|---|---|---|
| 30 x 60 | 6 | 0 | 0 of 1,028 | 1 |
| 40 x 365 | 86 | 0 | 0 of 2,982 | 1 |
| 100 x 20 | 17 | 0 | 0 of 342 | 0 |

## Again, on 3271aa3d

That commit has [one bound for the smoothness](../bugs/least-smoothness.md) and the [mended screening](../bugs/faults-hide-each-other.md). All seeds are fresh.

| Study | Seeds from | Result |
|---|---|---|
| 100 datasets of each of the 28 scenes | 950,000 | 140 of 2,800 true hypotheses were rejected, which is 5.0%, and 141 intervals missed: 101 too low and 40 too high. No scene had over 9 of either. One fit of `shift_skewed_4_few` gave no test |
| 225 `network` panels and 75 `separable` ones | 940,000 | All converged, and none as drawn was over 0.1 below another. But one shuffled fit was [0.9 too low](../bugs/rough-peak-of-a-panel.md) |
| The same on 8ffb1503, which mends that | 960,000 | All converged, and no fit was over 0.1 from either of the other two |
| 100 screenings of each shape | 930,000 | 109 of 1,840,000 sound rows were flagged, where 117 are due, and no sound stretch. None of 4,488 faulty rows was missed, one was flagged beside them, and all settled |

## Again, with hold-outs and differences

These runs follow [hold-outs](../decisions/hold-outs.md) and the [gradient by differences](../bugs/endless-range.md), which panels did not use, and which was later undone. The first two are small, since the machine was crowded.

| Study | Seeds from | Result |
|---|---|---|
| 140 datasets, of all 28 scenes | 2,200,000 | 3 true hypotheses were rejected, and 3 intervals missed |
| 30 panels | 2,100,000 | All converged, and no fit was over 0.1 from either of the other two |
| 160 screenings | 2,300,000 | 62 of 989,600 sound rows were flagged, where 63 are due, and no sound stretch. None of 2,239 faulty rows was missed, none was flagged beside them, and all settled |

## Saved fits

555d46dc fitted 18 models in each of the shell, Python and R, and saved them: plain, by REML with a factor, with a zero mean, on the sphere with and without anisotropy, in a solid, with known noise, anisotropic, nested, with replicates,
with effects, with two nuggets, of logarithms with and without REML, of two pollutants, `spacetime`, `separable` and `network`. Both releases, each with its own clients, then predicted from those files at 30 sites, of which five were the data's.
All 54 pairs were the same in every digit that was written. The changelog lists the fits whose estimates were wrong.

## What is left

- Under a model that is a little off, one of 45 screenings missed a fault that had most of a short series. Its predictions there were 7 standard errors from the sound values.
- A panel of 2,100 stations with one nearly empty hour is [refused as `inaccurate`](../bugs/filter-without-fallback.md) at its true parameters, with the advice to drop that hour. Its fit ended unconverged after five minutes, and said why.
- Three values of 9.97e36 with a noise of 1e60 were said to keep a fit from converging. Four such fits converged to the estimates without those rows.
  Four more came within 3.4% of those. Such values are 1e7 of their own errors out, so the log-likelihood is -1.5e14, and the gradient's bound is over 1e24.
- A start by hand was said to end `network` fits 10 too low. Of 18 far starts on six panels, none was over 0.001 from the fit without one.
- Nothing was changed in the [gradient's bound](../bugs/rounding-of-a-gradients-sums.md). To narrow it, the effects would have to be taken off the values before the forms are summed, which changes the check.
- Nor in [maps of values that are far too large](checks-of-the-numbers.md). A mean's error grows with the values, and its standard error does not. At 4,000 sites, values a thousand times too large took it from 4e-12 standard errors to 4e-9, within its bound.
- `bench/screening.py` was not run again, so the [figures on PM10](../decisions/screening.md#measured) are those of the first design.
