# A faulty mountain station gets the sound ones flagged

**How it shows.** Found by independent testing of screenings. Three of 20 stations are on mountains, the height is in the mean, and one of the three reads 200 too high.
In one such network of 25, all 60 rows of the two sound ones are flagged with it. Without that station, or without its fault, none is.

**Cause.** We had guessed at `taking_back`, but a trace showed otherwise. The fault moves the height's coefficient, so the other two look wrong. Only a neighbour could make a suspect wait, so such an echo was shifted in the same round.
The height then absorbs a shift of all three, and no later round undoes it.

**Fix** (`screening/leverage.rs`). A mean without covariates is screened as before.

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

## Still open

Independent testing of the fix put one station of 20 at 2,500 m and one at 600 m. With a fault at the higher, 4 networks of 12 had only the lower flagged, and 2 had none, with no warning. Dense algebra tells the two apart.
f8a83122 does the same. Probably the echo is shifted first, and a culprit is tried only in place of two shifts or more. No fix has been tried.
`numbers/a_faulty_mountain_station_gets_a_sound_hill_station_flagged` is expected to fail.
