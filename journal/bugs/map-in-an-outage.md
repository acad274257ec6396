# A map that ended without a quorum was failed

**How it showed.** Two nodes of three were stopped for 75 s while the third worked out a map. When they were back it failed as `unavailable`, with advice to use the same key, which gave the same failure.
Found by a tester of operations.

**Cause.** Storing a map needs the ledger. Its "no quorum" used up the 32 s for which a run waits for its files, and the refusal was recorded when the quorum returned.

**Fix.** After a try has failed, `persevere` asks whether the ledger answers. If not it waits, and the patience starts anew. The wait ends with the outage, or when the run is withdrawn,
as that of every verdict does. With a quorum the patience is what it was. Preparations go the same way.

A tester of the fix found that it failed a map when outages of 14 s came 0.3 s apart, which the earlier program had saved. The question outlasted each outage, and so saw none. Now a try that itself fails for want of a quorum counts as an outage too.
The next tester found the same when the voters restarted, for the ledger then names the outage otherwise. An error now keeps the ledger's own word on whether it is an outage.
That tester also failed a large evaluation's preparation by outages in a row, and its error does not come from the ledger. So a try that fails while no leader answers the node's heartbeats counts too.

**Tests.** In `tests/bugs/hangs/`: `a_map_that_ends_without_a_quorum_is_failed`, `a_map_is_failed_when_the_quorum_comes_and_goes`, `a_large_evaluation_is_failed_by_outages_in_a_row` and `a_map_is_failed_when_voters_restart_in_a_row`.

Cost: one read of the ledger for each failed try. A run keeps its answer in memory for as long as the outage lasts.
