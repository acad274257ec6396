# A slow shutdown by SIGTERM left two voters

**How it showed.** Five nodes got SIGTERM, a second apart. One of the last two never returned, and the other four waited for it. They named it, and nothing was lost. Found by a tester of the cluster.

**Cause.** SIGTERM asks a node to leave. The first three handed their votes over, so the cluster that stopped had two voters, and needed both.

**Fix.** A voter that leaves with no successor keeps its seat until no other voter has begun to leave for 4 s (`LULL` in `leader/voters.rs`). If all are stopped at that pace or faster, none hands its vote over.
They end with status 1, and the cluster starts again with all its voters.

**What is left.** Only voters renew the wait. A shutdown in which they are further apart, or that waits for each node to exit, is a series of retirements, and still ends with two voters. Letting leavers keep their seats would break the promise
that a folder may be destroyed after its node has left. Going on with one voter of two would trust a disk that nobody can outvote, [which loses results](stale-disks.md#what-cannot-be-had-and-our-wrong-first-choice).
Stop a cluster with SIGINT, as the systemd unit does. Afterwards, start an empty node at the lost address, or run `cholla recover`.

**Tests.** `lost-data/a_slow_shutdown_by_sigterm_leaves_two_voters.py`, and `lost-data/a_shutdown_that_waits_for_each_node_leaves_two_voters.py`, which is expected to fail.

Cost: a voter of a cluster of three or five takes 4 s longer to leave.
