# Voters that move in quick turns stop the cluster (open)

**How it showed.** Found by a tester of operations, who followed the README's advice to change addresses one node at a time. Each node was moved as soon as the last was ready.
After the second, a cluster of three or four had no quorum, with every disk up. Nothing is lost: the old address, or `cholla recover`, ends it.

**Cause.** A vote stays with the old address for a failure timeout, because a node that joins replaces a member only by its address (`state/members.rs`), and not by its disk. The node is ready long before that.

**Not fixed.** No fix was tried. Replacing a member by its disk would only shorten the gap, and two copies of one disk would then evict each other. A real fix changes who may vote,
and there was no time to test that. The advice now says what to wait for.

**Test.** `lost-data/voters_that_move_in_quick_turns_stop_the_cluster.py`, expected to fail.
