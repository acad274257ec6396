# One waiting search hid another from the leader

**How it showed.** On a busy cluster, a fit stayed on a node that was too small for its search, and failed as `unavailable`, although larger nodes were at work. Found by a tester of the cluster.

**Cause.** A node reported only the smallest of its searches that waited for memory. That one moves only to a node with memory free. While there was none, the leader never heard of a larger one, which may move to any node that could hold it.

**Fix.** A node reports the smallest of each of the two kinds.

**Test.** `a_search_that_cannot_move_hides_none_that_its_node_could_never_hold`.

Cost: a few more bytes in each heartbeat.
