# A slow shutdown by SIGTERM leaves two voters

**How it shows.** Five nodes get SIGTERM, a second apart. One of the last two never returns, and the other four wait for it. They name it, and nothing is lost. Found by a tester of the cluster. **This is open.**

**Cause.** SIGTERM asks a node to leave. The first three hand their votes over, so the cluster that stops has two voters, and needs both.

**What was considered.** Letting leavers keep their seats would break the promise that a folder may be destroyed after its node has left: a node cannot tell a shutdown from a retirement.
Going on with one voter of two would trust a disk that nobody can outvote, [which loses results](stale-disks.md#what-cannot-be-had-and-our-wrong-first-choice). Neither was tried.

**Way out.** Stop a cluster with SIGINT, as the systemd unit does. Afterwards, start an empty node at the lost address, or run `cholla recover`.

**Test.** `lost-data/a_slow_shutdown_by_sigterm_leaves_two_voters.py`, expected to fail.

Cost: none.
