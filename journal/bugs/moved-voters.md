# Voters that move in quick turns stopped the cluster

**How it showed.** Found by a tester of operations, who followed the README's advice to change addresses one node at a time. Each node was moved as soon as the last was ready.
After the second, a cluster of three or four had no quorum, with every disk up. Nothing is lost: the old address, or `cholla recover`, ends it.

**Cause.** A vote stays with the old address for a failure timeout, because a node that joins replaces a member only by its address (`state/members.rs`), and not by its disk. The node is ready long before that.

**Fix.** A node that starts without a vote is not ready until every voter answers at its address, or it has a vote itself. A new voter is not ready while the old set of voters is still needed.
That also covers machines that are replaced in turn with empty disks. [The vote stays with the address](../decisions/small-clusters.md#options-that-lost). Cost: such a start takes about one failure timeout longer.

**Test.** `lost-data/voters_that_move_in_quick_turns_stop_the_cluster.py`.
