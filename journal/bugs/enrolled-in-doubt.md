# A node that doubted its seeds was given work, and never did it

**How it showed.** Found by a tester of operations. A restored cluster got an empty node, one of whose seeds was down. The node rightly waited for that seed. But the cluster listed it, and evaluations stayed `running` until it was killed.

**Cause.** The leader enrolled a blank node on its first heartbeat, and took each repeat for a sign of life. The node threw the answers away, and so never heard of its work.

**Fix** (`context.rs`). A blank node's heartbeat gets only the greeting, which names the cluster. The node is enrolled by its next one, once it has believed that.

**Test.** `hangs/a_node_that_doubts_its_seeds_is_enrolled_and_hangs_work.py`.

Cost: an empty node makes one more call before it joins.
