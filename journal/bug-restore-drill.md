# A restored copy took a node of the real cluster

**How it showed.** An operator tried a backup out at another address, with the same secret. Later a node of the real cluster got a new disk, and started before its seeds. It joined the copy.
At its usual address it denied saved results, admitted a revoked token, and acknowledged uploads that the real cluster never had. Found by a tester of operations.

**Cause.** A restore counted the backup's members as lost, and a leader calls at lost members for ever. A blank node took the cluster of whoever called first.

**Fix.** A restore forgets those addresses. And a blank node joins only the cluster of its seeds (`Context::heeds`). It believes a seed. Since the seeds may all be blank,
it also believes a caller with the very same seeds, if that one's cluster has several voters or began at a seed. A node that is its own only seed believes such a cluster if it is called as a seed.

At first it was enough that the caller named this one node as a seed, or that its cluster had begun at one of this node's seeds. A tester of the cluster retired a seed, and reused its machine in a restored copy. The old cluster took it back.
Its call also halted the copy while that had one voter. A node that is joining such a cluster under other seeds than the caller's no longer halts it.

A tester of the fix then turned it round: an empty node of the real cluster asked the reused seed first, and joined the copy. With two such seeds, its call at the third halted the real cluster.
A seed that has other seeds than the blank node is now believed only when the rest have been heard, or after a failure timeout (`Seeds::believe`). That holds for its answers as for its calls.

**What is left.** If the true seeds are silent for that long, the node still joins the copy, with the same results (`lost-data/an_emptied_node_joins_a_copy_while_its_true_seeds_are_down.py`, expected to fail).
Never believing such a seed would shut out a node that is given living nodes as its seeds, as the manual advises.
A copy with several voters, and with the secret and exactly the seeds of the real cluster, cannot be told from it by a blank node that no seed answers.

**Tests.** `lost-data/a_restored_copy_takes_an_emptied_node.py`, `lost-data/a_cluster_takes_back_a_seed_that_has_moved.py`, `lost-data/an_emptied_node_follows_a_retired_seed_into_a_copy.py`,
`lost-data/an_added_node_follows_retired_seeds_and_halts_the_cluster.py` and `members_that_are_away_never_count_against_what_the_others_would_accept`.

Cost: a blank node whose seeds are all down or blank, and differ from the other nodes', waits. Any call used to bring it in. If they differ and only some are down, it joins a failure timeout later. Protocol: one more field in the greeting.
