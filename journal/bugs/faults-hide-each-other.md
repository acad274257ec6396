# Faulty sensors hid each other, and gross faults left a screening unfinished

**Found by.** Independent testing of the first fixes to the screening.

**How it showed.** Two of 14 sensors read 60 too high, where levels vary by 5, and neither was flagged. Faults of +1,000 used up the rounds, and got hundreds of sound rows flagged. With parameters that were fitted to the faulty data, even one sensor at +1,000 was missed.

**Causes.** A fault leaks into every other sensor's sums, through its neighbours and through the mean. In a small network that inflates the medians that the limits of stretches go by.
Suspects were ranked by their excess over those limits, so a fault's first row beat the fault itself. Stretches that were only its echo at other times were flagged in the same round. A fault of over 64 rows amid a series had to be pieced together.

**Fix** (`queries/src/screening`).

- Suspects are ranked by the likelihood that they gain. A stretch waits while its neighbourhood has a suspect twice as strong, at any time.
- Up to six stretches that only the medians excuse are shifted on trial. They are judged when all trials are made, and withdrawn if they are still under their limits.
- The medians count a mended stretch as a large one. The spread of whole sensors is taken about their median, and may be a quarter of the model's.
- Long stretches between a sensor's eight largest jumps are tested. One that was withdrawn three times stays out. There are up to 64 rounds.

**Measured** on networks of 14 sensors and 120 days from `_drawn_network.py`, with the true parameters unless it says otherwise. Each cell counts the networks in which a faulty row was missed, ten sound rows were flagged, or suspects were left.

| Faults | 7ef64d60, of 10 | Now, of 10 |
|---|---|---|
| 1; 2; 3 whole sensors at +60 | 3; 10; 10 | 0; 1; 2 |
| 2 sensors at +1,000, for 20; 80; 120 days | 4; 10; 10 | 0; 0; 0 |
| 1; 2 whole sensors at +1,000, with fitted parameters | 8; 10 | 0; 2 |

The last column is from the screening's code on exact leave-one-out by dense algebra.

**What failed.** Leaving mended stretches out of the medians lowered those, so each flag brought another: 193 sound rows in one network whose model was far off.

**Still open.** A dozen sensors show their own spread poorly. With fitted parameters, a level that is off by ten times that spread is found in under half of the networks.
Under a model whose effects and drift are 33 and 8 times too small, eight clean networks of 3,600 rows have 210 rows flagged, where they had 121.

**Tests.** `numbers/two_faulty_sensors_hide_each_other_in_a_small_network`; in `test_screening.py`, `test_it_settles_beside_several_gross_faults` and the next.
Faults that a fit takes for a huge field were [mended later](faults-vouch-for-each-other.md).

Cost: where the model is far off, the trials take up to twelve more rounds.
