# A file cannot be saved from a node that its holders cannot call

**How it showed.** A node that reached only its own zone had every map refused. Found by the independent testing of the core under faults. An upload through [a node whose port was closed](closed-port.md) failed likewise.

**Cause.** The request to keep a file took no detour, and a holder could get the file only by calling its node.

**Fix.** The request goes round a cut link. If the holder then cannot fetch the file, the node sends it (`node/src/datasets/copies.rs`). Any holder that does not answer now counts towards the node's falling sick, where before that took all of them.

**Test.** `hangs/a_node_cut_off_from_other_zones_fails_its_maps` and `hangs/an_upload_through_a_node_that_nobody_can_call_fails`.

Cost: such a file first waits for the holder's own try, about ten seconds.
