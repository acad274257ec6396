# A voter with a new address kept a stopped cluster down

**How it showed.** Found by a tester of [an earlier fix](address-of-another-node.md). One voter's `--advertise` was changed during a stop, and three sound nodes waited for the old address.

**Cause.** The gate looked for a voter's disk only at its address.

**Fix.** A folder remembers its last address, and tells the voters where it is now. They ask it, copy what only it has, and go on without its vote ([why that is safe](../decisions/small-clusters.md)).

**Tests.** `lost-data/a_voter_that_advertises_anew_keeps_a_stopped_cluster_down.py`, `lost-data/a_voter_that_moves_during_a_stop_keeps_the_cluster_down.py`, and the ledger's `small.rs`.
