# A screening gave too small a variance beside a fault

**Found by.** The design's own [list of gaps](../decisions/screening.md), which an independent review took up.

**How it showed.** A sound row beside a fault had the variance that it would have if the fault were sound. Some of its own value leaked into its prediction.

**Cause.** The last round took each estimated shift as known.

**Fix** (`screening/last_round.rs`). One more round runs on the sound rows alone, under any model and method. A huge known noise would have kept the sites, but large panels take none.
The flagged rows keep the predictions of the round before, which go through the ledger. So with over 40,000 of them the mended values must do, and a warning says so. So it is if the sound rows alone are refused, as when a large panel then has too many gaps.

**Tests.** `numbers/a_screening_gives_too_small_a_variance_beside_a_fault`, and `test_sound_rows_are_predicted_as_if_the_flagged_ones_were_dropped` in `test_screening.py`.

Cost: one more evaluation, if any row is flagged.
