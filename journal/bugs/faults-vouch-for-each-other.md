# A fit explained faults away, and a faulty day used up the rounds

**Found by.** Independent testing of [the fix for faults that hid each other](faults-hide-each-other.md).

**How it showed.** Two of 14 sensors read 1,000 too high. The fit took them for a huge static field, and the screening flagged nothing. A day on which all sensors were faulty was missed likewise, or under the true parameters took all 64 rounds.

**Cause.** Leave-one-out predicts each faulty row from the other faulty ones. Shifting one at a time creeps towards the truth, or never starts.

**Fix** (`screening/together.rs`). Three kinds of set are [held out](../decisions/hold-outs.md) at once.

- Sensors whose levels are over the limit in the others' robust spread, and make up most of the levels' variance. They are judged by what the others then show, however far that is below the model's.
- Values that are twelve such spreads from their sensor's, and make up most of the variance.
- Every eighth round, the unsettled times at which three sensors have faults. The result stands only if it lowers the quadratic form by more than its further flags cost, so that a real episode is not flagged whole.

**Measured** on networks of 60 days from `_drawn_network.py`, whose field has a standard deviation of 10. Each cell has the faulty rows that were missed in four networks; a star marks suspects left.

| Sensors | Fault | Before | Now |
|---|---|---|---|
| 14 | one day, +1,000 | 0*, 0*, 0*, 0* | none |
| 14 | the same, with fitted parameters | 14, 14, 14, 14 | none |
| 40 | four days, +1,000 | 32*, 16*, 36*, 20* | none |
| 100 | one day, +300 | 37*, 32*, 29*, 33* | none |
| 40 | one day, +100 | 26, 30, 33, 35 | 0, 0, 0, 35 |
| 40 | one day, +60 | 38, 40, 37, 39 | the same |

**Found by independent testing of this fix.** Sound stations on mountains, with the height in the mean, were flagged whole. They were shifted together to the lowlands' poor prediction, but withdrawn one by one, and each was then wrong beside the other.
Such shifts now stand or fall together (`taking_back`; `numbers/a_screening_flags_sound_stations_on_mountains`). Of 300 fresh networks with one to five such stations, none then had over three sound rows flagged.

**Limits.** In the last rows few values are over the limit given their neighbours, and the search settles early. With fitted parameters, two of 14 sensors at +100 or +1,000 were found in 8 networks of 8, and at +60 in 1.

**Tests.** `numbers/a_fit_can_explain_two_faulty_sensors_away`; in `test_screening.py`, `test_nor_does_a_faulty_day_that_the_fit_takes_for_a_field` and the two after it.
