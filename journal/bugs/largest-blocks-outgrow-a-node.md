# Draws with the most neighbours took a small node beyond its memory

**How it showed.** Found by a developer's measurements. Two draws at 13,000 sites of a cube, with a smoothness of 10 and a nugget of 1e-8, need blocks with 6,144 neighbours. A node of 384 MiB reached 461 MiB.

**Cause.** The simulation [looks at the ceiling](draws-outgrow-a-node.md) before each round of blocks. It did so by noting their memory as kept and then as freed. The next look therefore counted only what that round took beyond the one before.

**Fix.** Each round's whole size is held against the ceiling (`note_scratch`).

**Test.** `the_largest_block_is_not_made_beyond_the_ceiling` in `crates/queries/src/map/solutions.rs`. The real map takes minutes, and was run by hand: that node then stayed below 330 MiB, and stopped four attempts in turn.
The run was given up after ten minutes, before its retries were used up.

Cost: a node that has no room for such a block, of 330 MiB, cannot make those draws. They [move to larger nodes](draws-on-a-small-member.md) after a few tries, of minutes each, or are refused as `too_large` if there are none.
