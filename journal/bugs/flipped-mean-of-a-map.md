# A bit that flipped in a map's fitted mean gave wrong means

**How it showed.** Found by a tester of the answers. One bit was flipped in the intercept's weight, part of the way through a map. The map was saved with no retry, and with means that were off by 0.07 under a bound of 4e-6.

**Cause.** Each batch is [worked out twice](flipped-bit-in-a-node.md), which shows nothing of what both times share. The check's judgement, with the fitted mean, was shared and had no seal.
Nor had the error of an entry, the draws' seed and sequence, the places of the sites, and the layout of parcels. The checksum of a node's solutions left out the probes and the simulated draws.

**Fix.** All of those are sealed now, and so are the rows of a map while they are collected. The simulation behind draws is done twice, and its bits are compared.

A spoilt number could also keep regressions from ever being good enough, so that a map went on for many minutes. So a group that needs more after 5e9 flops first looks at the seals.

**Test.** `test_in_the_fitted_mean_of_a_map` in `tests/test_flipped_bits.py`. `in_a_maps_draws_and_probes` and `a_maps_collected_rows_must_be_those_of_its_batches` are in `crates/likelihood/tests/late_damage.rs`.
So are `while_a_maps_draws_are_simulated` and `a_map_that_is_never_good_enough_looks_at_its_seals`.

Cost: the simulation behind a map's draws takes twice as long. Each batch reads all of its node's solutions once more, and again for each long refinement. No result changes.
