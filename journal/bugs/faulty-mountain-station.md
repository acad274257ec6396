# A faulty mountain station gets the sound ones flagged

**How it shows.** Found by independent testing of screenings. Three of 20 stations are on mountains, the height is in the mean, and one of the three reads 200 too high.
In one such network of 25, all 60 rows of the two sound ones are flagged with it. Without that station, or without its fault, none is.

**Cause.** We had guessed at `taking_back`, but a trace showed otherwise. The fault moves the height's coefficient, so the other two look wrong. Only a neighbour could make a suspect wait, so such an echo was shifted in the same round.
The height then absorbs a shift of all three, and no later round undoes it.

**First fix** (`screening/leverage.rs`). The [joint test](#the-joint-test) has replaced its last two steps. A mean without covariates is screened as before.

- A suspect waits if it may be a stronger one's echo through the mean.
- Once the search has settled, it tries one faulty sensor in place of several whose shifts differ from its own only by a change of the mean. That stands if it costs less.
- With two such stations, the data cannot tell which is faulty. A warning names both.

We also tried lowering a whole sensor's variance by its leverage. That left 6 of 200 networks wrong without the second step, and nearly doubled the false flags under a trend. It was not kept.

**Measured** by `tests/calibration.py sensors --seed 7000`, on seeds that the work had not used. Each cell counts networks, before and now.

| Faulty | Networks | One is missed | A sound one is flagged | And no warning |
|---|---|---|---|---|
| none of 2 or 3 on mountains | 400 | | 0; 0 | 0; 0 |
| 1 of 2 | 200 | 103; 107 | 109; 107 | 109; 0 |
| 1 of 3 | 200 | 12; 0 | 19; 0 | 19; 0 |
| 1 of 5 | 200 | 0; 0 | 0; 0 | 0; 0 |
| 1 of 3, with fitted parameters | 30 | 3; 3 | 0; 0 | 0; 0 |

**Tests.** `numbers/a_faulty_mountain_station_gets_the_sound_ones_flagged`, and the last two of `test_calibration.py`.

**Left as it was.** With fitted parameters, two of 14 sensors that are 60, 100 and 1,000 too high are missed in 24, 6 and 0 networks of 30. The first is under the ten spreads that the manual asks for among a dozen sensors, and no lower limit was tried.
Under a quadratic trend, with 3 of 24 sensors 200 too high, 60 networks had 330 sound rows flagged and 238 of 5,400 faulty ones missed, both before and now. That is not traced.

Cost: a few more rounds, and in each a Gram matrix of the mean's terms.

## The joint test

With one station of 20 at 2,500 m and one at 600 m, a fault at the higher was missed in 6 networks of 12, and 4 had the lower flagged, with no warning. Dense algebra tells the two apart.

**Cause.** The search's variance for a whole sensor ignores the mean, which leaves about 5% of it on the mountain. So an exact score of 10 looked like 2, while the hill's echo looked like 8.

**Fix** (`screening/joint.rs` and `subsets.rs`). Shifting one sensor for a round moves every sensor's sum by their exact covariance, by any method. With those columns for the flagged sensors and their likely rivals,
a search among sets finds the least chi-square, at the limit's square for each flag. A set that swaps a sensor and is within 10 gets a warning.
We did not take the columns from the solves that leave out whole sites, since each method has its own, and that for many stations has none.

The exact columns alone still left 4 of those 12 networks wrong. It took three more steps:

- The fault tilts the slope, so all other levels look six times as spread as the model says, and that misfit excused it. It is now read off what the best set would leave.
- The search often covered the hill with a stretch of 29 rows and a single row. Such a sensor now counts as flagged whole.
- It could also shift and withdraw the echo for all 64 rounds, and never reach the test. So the test comes every ten rounds as well, and takes in sensors that stand apart unless the fit is inflated. Misses in the first row below fell from 9 to 2 by that, and in the second from 24 to 3.

**Measured** by `tests/calibration.py sensors --seed 9000`, with 100 networks each. The first 40 of the first row were looked at before the last step. Each cell has the count at 2bd36ceb, and now.

| Faulty | One is missed | A sound one is flagged | And no warning |
|---|---|---|---|
| a mountain above a hill | 44; 2 | 34; 1 | 34; 1 |
| the same under `spacetime` | 62; 3 | 40; 4 | 38; 3 |
| 3 of 24, under a quadratic trend | 2; 0 | 5; 0 | 5; 0 |
| 5 of 24, under it | 25; 3 | 21; 4 | 5; 1 |
| 3 of 24, under it, by only 40 | 70; 52 | 1; 4 | 1; 0 |
| 1 of 2 on mountains (a) | 55; 24 | 55; 24 | 0; 0 |
| 1 of 3 on mountains, with fitted parameters (a) | 12; 7 | 0; 0 | 0; 0 |
| none, in five scenes with covariates (a) | | 0; 0 | 0; 0 |

(a) These were measured before the last step.

A shift of 40 is near the limit. In the eight misses that we held against dense algebra, the true set cost more than the flagged one. Two mountains alone cannot be told apart, and 98 of those networks warn.

**The five wrong flags without a warning** were traced by dense algebra:

- In two, the search had taken the hill's echo for a fault of 29 of its 30 rows. The test saw a sound sensor with mended values, and so no reason to flag the mountain, which was better by 37 and 54.
  Now such a long stretch takes part in place of its sensor, if the mean can carry an echo. The columns are measured again when those stretches change.
- Two under `spacetime` are stretches of 6.3 and 6.9 standard errors, and so over the limit of 6. That scene draws a drift which its model lacks.
- One is a stretch of 5.7 exact standard errors, which its approximate variance put over the limit.

With that, the same 300 networks of the first, second and fourth rows have 6 misses in place of 8, and 3 wrong flags without a warning in place of 5. Two are the drifts above.

The third is new, by another path of the search (seed 9025 under `spacetime`). A stretch of 23 rows was shifted on trial, and then reversed by a shift of its whole sensor. Each of the two vouches for the other,
and so 7 rows stay flagged at 3.9 standard errors. That is [mended](#a-trial-and-its-reversal).

**Left.** Five searches do not settle, and say so. In the two that were traced, the search goes round a cycle that has only short suspects at the tenth round, so that round gets no test. Nor does the test help where a fit has absorbed the faults: two of 14 sensors that are 60 or 100 too high are missed as often as before.
`bench/screening.py` plants only spikes and months, and was not run.

**Tests.** `numbers/a_faulty_mountain_station_gets_a_sound_hill_station_flagged`, and the last two of `test_calibration.py`.

Cost: a round for each sensor that is measured, and one after them. Clean data pays only if some sensor is over about 3.5 standard errors.

## A trial and its reversal

**Cause.** With the reversal in place, the trial's 23 rows had an excess of 1.07 over their limit, so it stayed. The reversal was under its limit, but is kept while the stretch that it reverses is there. The 7 rows that the two flagged were never judged.

**Fix** (`without_reversed_trial`). Once the search has settled, a sensor with a reversed trial gets one fault for each run of its flagged rows, in place of those that it had. The next round judges these like any other, which costs a round or more.
Dropping the trials whenever the joint test changes the flags also mended this seed. It was not measured further, since it would leave such a pair wherever that test changes nothing.

**Measured** by the `sensors` study, with 100 networks each. The seeds from 12000 on were fresh. Each cell has the count before, and now.

| Faulty | Seeds from | One is missed | A sound one is flagged | And no warning |
|---|---|---|---|---|
| a mountain above a hill | 9000 | 1; 1 | 0; 0 | 0; 0 |
| | 12000 | 2; 2 | 0; 0 | 0; 0 |
| the same under `spacetime` | 9000 | 2; 2 | 4; 3 | 3; 2 |
| | 12000 | 3; 3 | 5; 5 | 3; 3 |
| 5 of 24, under a quadratic trend | 9000 | 3; 3 | 3; 3 | 0; 0 |
| | 12000 | 2; 2 | 2; 2 | 0; 0 |
| 3 of 24, under it, by only 40 | 12000 | 51; 51 | 3; 3 | 1; 1 |
| 1 of 3 on mountains | 12000 | 0; 0 | 0; 0 | 0; 0 |

In 100 panels of 30 by 60 of the `screening` study, no row of a planted stretch was missed, and none beside it was flagged, before or now.

**Left.** The fresh seeds have four wrong flags without a warning, which the fix does not touch. They were traced, but not held against dense algebra, and no fix was tried.

- Seeds 12036 and 12060 flag a stretch just over its limit, as the two drifts above do.
- Seed 12043 flags 29 rows of the hill and misses the mountain, although the joint test measures both. Its scene too has a drift that the model lacks.
- Seed 12077, with shifts of 40, flags a sound sensor and misses a faulty one.

**Tests.** `test_a_trial_and_its_reversal_do_not_keep_each_other_in_place`, which failed before. `numbers/a_sound_hill_is_flagged_where_the_model_lacks_a_drift` is seed 12043, which the next section mends.

## Flags in doubt

**Causes.** Dense algebra on those four seeds shows three. A flag costs 36 in chi-square.

| Seed | Chi-square of the flags | Of the truth | Cause |
|---|---|---|---|
| 12043 | 663 | 639 | The sensors' levels vary 3.4 times as much as the model says. That excused the mountain, at 8.5 standard errors. It did not excuse 29 of the hill's 30 rows, at 6.9, since those were judged as a stretch |
| 12036, 12060 | 617, 638 | 653, 683 | The stretches are at 6.0 and 6.7 exact standard errors. Others of about that length show a misfit of 1.1 to 2.3, where chance allows 1.1 either way. So the data cannot tell a drift from a fault |
| 12077 | 754, with two flags | 735, with three | The truth fits better by 20, and loses by the price of its third flag |

**Fix.**

- Nearly all of a sensor's rows are excused as its whole level is, in the joint test and in the search. With the joint test alone, seed 12043 kept its wrong flag, with a warning. Now it has no flag, so its mountain is still missed: that is only 4.6 times the spread of the levels.
- A stretch is flagged by the least misfit that the data allow, as before. It gets a warning unless it also stands at the most.
- Rivals are sought at a single row's price of 16 for each fault. The best set without a flagged sensor is held against the best set with it.

We did not raise the limit by the misfit as shown. By its standard error, that would raise the limit of a right model by a sixth or more in one small network of six.

**Measured** by the `sensors` study, with 100 networks each. The seeds from 21000 and 33000 on were not traced or tuned to. Each cell has the count at b7944148, and now.

| Faulty | Seeds from | One is missed | A sound one is flagged | And no warning | Any warning |
|---|---|---|---|---|---|
| a mountain above a hill, under `spacetime` | 12000 | 3; 4 | 5; 3 | 3; 0 | 4; 5 |
| | 21000 | 3; 2 | 4; 3 | 4; 1 | 3; 4 |
| | 33000 | 3; 3 | 3; 4 | 2; 0 | 2; 5 |
| 3 of 24, under a quadratic trend, by only 40 | 21000 | 50; 50 | 2; 2 | 2; 1 | 10; 6 |
| 5 of 24, under it | 12000 | 2; 5 | 2; 4 | 0; 0 | 5; 5 |
| | 21000 | 2; 1 | 2; 1 | 0; 0 | 5; 6 |

So wrong flags are no rarer, 18 before and 17 now, but the silent ones fell from 11 to 2. Misses went from 63 to 65 in all, and from 58 to 56 on the fresh seeds.
With two mountains alone, all of 60 networks warn. In 60 panels of the `screening` study, no planted row was missed, and none warned.

**Left.** The two silent ones were not traced, nor the three new misses in the fifth row. The manual states the limit.

**Tests.** `test_a_flag_that_the_data_leave_in_doubt_gets_a_warning`, and `numbers/a_sound_hill_is_flagged_where_the_model_lacks_a_drift`, where a warning no longer passes.

## Any stretch that is reversed

**Cause.** Both silent flags of the last section were [a shift and its reversal](#a-trial-and-its-reversal) again, though not of a trial. Seed 21084 flagged six rows at 5.7 exact standard errors, and seed 21096 five rows at 0.7.
Nothing judged those rows, and the warning about drifts passes over rows that are within a longer fault.

**Fix** (`without_reversed_stretch`). The rule for trials now holds for every stretch whose shift is given back. That stretch counts as withdrawn, so that it can return only twice.

Neither seed now flags a sound sensor. On 100 fresh networks of each of those two scenes, from seed 47000, every count is as it was: 8 flag a sound sensor, each with a warning. So the fault is rare, and that study shows only that the fix does no harm.

**Test.** `test_the_rows_beside_any_reversed_stretch_are_judged_by_themselves`.
