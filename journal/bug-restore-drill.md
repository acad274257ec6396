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

If the true seeds were silent for that long, the node still joined the copy. So did one whose seeds were all silent, if a copy with the same command line called. Never believing such a cluster
would shut out a node that is given living nodes as its seeds, as the manual advises. But only a restored cluster can be a copy, so its lineage now says that it was restored, from which cluster, and when.

- A restored seed with other seeds is believed only once every seed has answered, each is blank or in that cluster, and a failure timeout has passed.
- A restored caller that is no seed is believed only if its cluster began at a seed, has one as a voter, or has lost this very node.
- A copy never halts the cluster that it descends from, nor an earlier copy of that (`Directory::is_copy_of`). If it has that cluster's seeds and finds it at work, it halts itself.
  A lone voter still halts if the copy is at one of its own seeds. A tester of the fix found both exceptions.

**What is left.** A backup that is restored at a seed's address, with the same secret and seeds, while the cluster is down, is in every byte a restore as the manual describes it. No rule can keep a blank node
out of the one and let it into the other (`lost-data/an_emptied_node_joins_a_copy_at_its_only_living_seed.py`, expected to fail). The copy halts when the cluster is back.
A cluster that an earlier release restored, or that was founded apart with the same secret, has no such mark, and is still believed after a failure timeout.

**Tests.** In `lost-data/`: `a_restored_copy_takes_an_emptied_node`, `a_cluster_takes_back_a_seed_that_has_moved`, `an_emptied_node_follows_a_retired_seed_into_a_copy`,
`an_added_node_follows_retired_seeds_and_halts_the_cluster`, `an_emptied_node_joins_a_copy_while_its_true_seeds_are_down`, the three `a_copy_*`, and `a_node_joins_a_restored_cluster_through_living_nodes`.

Cost: a blank node whose seeds are all down or blank, and differ from the other nodes', waits. Any call used to bring it in. If they differ and only some are down, it joins a failure timeout later.
In a restored cluster it always takes that long, and waits until all its seeds are up or it is given others. Format: one more field in the lineage. Protocol: two more in the greeting.
