# Three nodes waited after one lost disk

**How it showed.** Found by an independent check of the keys' design. One of three nodes was down for 16 s, and a second lost its disk. With all three up, saved results could not be read until `cholla recover`.

**Cause.** Only two nodes voted, and the gate took one log beside an empty disk for too few. It ignored the third node's log.

**Fix.** That log now counts as the second of three ([why that is safe](../decisions/small-clusters.md)).

**Tests.** `lost-data/a_wiped_disk_stops_three_nodes_that_had_two_voters.py`, and the ledger's `small.rs` and `survey/model.rs`.
