# A slow shutdown by SIGTERM left two voters

**How it showed.** Five nodes got SIGTERM, a second apart. One of the last two never returned, and the other four waited for it. They named it, and nothing was lost. Found by a tester of the cluster.

**Cause.** SIGTERM asks a node to leave. The first three handed their votes over, so the cluster that stopped had two voters, and needed both.

**Fix.** A voter that leaves with no successor keeps its seat until no other node has begun to leave for 4 s (`LULL` in `leader/voters.rs`). If all are stopped at that pace or faster, none hands its vote over.
They end with status 1, and the cluster starts again with all its voters. At first only voters renewed the wait, and a tester of the fix stopped the others in a batch between them.

**What is left.** A shutdown that is slower, or that waits for each node to exit, is a series of retirements, and still ends with two voters. Letting leavers keep their seats would break the promise
that a folder may be destroyed after its node has left. Going on with one voter of two would trust a disk that nobody can outvote, [which loses results](../decisions/stale-disks.md#what-cannot-be-had-and-our-wrong-first-choice).
[No design avoids that wait](../decisions/small-clusters.md#where-waiting-is-the-only-safe-answer). The refusal advised an empty node at the lost address, which did not end it. Now it does, since the former voters' logs count.

**Tests.** `lost-data/a_slow_shutdown_by_sigterm_leaves_two_voters.py`, `lost-data/a_shutdown_in_batches_leaves_two_voters.py`, and `lost-data/a_shutdown_that_waits_for_each_node_leaves_two_voters.py`.

Cost: a voter of a cluster of three or five takes 4 s longer to leave.
