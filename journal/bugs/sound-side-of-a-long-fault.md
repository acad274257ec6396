# A long fault got its sound side flagged

**Found by.** Our own simulation of faults of over 64 rows, while checking [whole sensors](whole-sensor-unflagged.md).

**How it showed.** With 90 to 160 of a sensor's 200 rows shifted, 21 of 40 screenings flagged 40 to 110 sound rows. Thirteen of those missed the whole fault.

**Cause.** Under `network` only a fault's edges show. A stretch of 64 rows on either side explains an edge equally well, and makes a new edge for the next round. So the rounds levelled the series at any height, and nothing asked which height was right.

**Fix.** Stretches of any length are tested if they reach an end of the series (`stretches::of_ends`). That alone left 8 of the 40 wrong. Each round also asks which of a sensor's runs is the sound one, by the sensor's level and by how many rows each choice calls faulty (`screening/shifts.rs`).
A cost in proportion to those rows left 6 wrong, as it leant too hard against a fault in most of a series. It now goes by their logarithm, which leaves 2. In both, the fault has 70% of the rows or more, and is the smaller of the two sizes tried. One other screening flagged the right rows, but warned that it had not settled.

**Test.** `numbers/a_long_fault_gets_its_sound_side_flagged`.

Cost: 16 bytes a row, and two more passes of the small filters in each round.
