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

A tester of that fix found two new bugs. Emptied seeds never rejoined a restored cluster that had since been given other seeds, and could found a second. And an old cluster of one no longer halted
beside its restored successor. The next found that old machines, which booted with the seeds of their restored successor, halted it; and that a cluster which was restored at any seed but the lowest
did not halt a second one that was founded over it. The one after found that the mending of this let a trial at a seed halt the cluster in use. So here is every case, and the rules are these two tables. In each, the first row that fits decides.

Whom a blank node joins (`Context::heeds`, `Seeds::believe`). "Once sure" means that every seed has answered, each is blank or in that cluster, and a failure timeout has passed. Until then it waits, and says to start its seeds.

| The other node | Its seeds | Its cluster | Joined | Case in `lost-data/` |
|---|---|---|---|---|
| a seed | the same | any | at once | every new disk; `an_emptied_node_joins_a_copy_at_its_only_living_seed` |
| a seed | others | founded | when the rest have answered, or after a failure timeout | |
| a seed | others | restored | once sure | `a_node_joins_a_restored_cluster_through_living_nodes`, `an_emptied_node_follows_*`, `an_added_node_follows_*`, `an_emptied_node_joins_a_copy_while_*` |
| no seed | others | any | never | `a_restored_copy_takes_an_emptied_node`, `a_cluster_takes_back_a_seed_that_has_moved`, `a_copy_with_the_same_seed_names_*` |
| no seed | the same | began at a seed | at once | |
| no seed | the same | has one voter | never | |
| no seed | the same | founded, or has a seed as a voter | at once | |
| no seed | the same | restored | once sure; no cluster is founded while it calls | `emptied_seeds_found_a_second_cluster_*`, `a_copy_with_the_same_seeds_*` |

Whether a node halts its cluster on meeting another (`Context::is_second_to`). A rival has this cluster's founder, or most of its seeds as voters. A later restore of the same origin counts as a copy of an earlier one.

| This cluster | The other | This one halts | Case in `lost-data/` |
|---|---|---|---|
| met at a node that is no seed | any | no | |
| any | has one voter | no, unless [both are restores on seeds](restored-on-every-seed.md) | `one_seed_that_ran_alone_halts_the_cluster` |
| has one voter | any | for a rival, or if called as a seed, unless the node is just joining under other seeds | `an_old_cluster_of_one_serves_*`, `a_cluster_takes_back_a_seed_that_has_moved` |
| the original | its copy | no | `a_copy_on_retired_seeds_halts_the_cluster` |
| a copy | its original, at work under the same seeds | for a rival, or if called as a seed by one that began at a seed or has one as a voter | `a_copy_at_a_seeds_address_*`, `a_copy_on_most_seeds_*`, `abandoned_machines_halt_*` |
| founded | restored at a seed, with the same seeds and no voter among them | if a node that is no seed calls this node as one | `a_second_cluster_serves_beside_one_restored_*`, `a_foreign_backup_at_a_seed_*` |
| any | any | for a rival that is no seed, and calls this node as one | |

A cluster of one yields even to its own copy. It cannot tell a trial that names it as a seed from its successor, and to halt the larger would let one forgotten folder stop a sound cluster.

**What is left.** A backup that is restored at a seed's address, with the same secret and seeds, while the cluster is down, is in every byte a restore as the manual describes it. No rule can keep a blank node
out of the one and let it into the other (`lost-data/an_emptied_node_joins_a_copy_at_its_only_living_seed.py`, expected to fail). The copy halts when the cluster is back.
The same holds for a copy elsewhere that has the cluster's secret and seeds, if every seed is empty and the cluster's other nodes are down: it looks like a restored cluster that was given new seeds
(`lost-data/emptied_seeds_join_a_copy_with_the_same_seeds.py`, expected to fail).
A cluster that neither began at its seeds nor has a voter among them halts no grown cluster that runs there, so both serve (`lost-data/abandoned_machines_serve_beside_the_restored_cluster.py`, expected to fail).
Halting the copy was tried, and stopped the cluster in use when the original had been abandoned. An abandoned original that did live on one of these seeds still halts its successor, which cannot tell itself from a trial
(`lost-data/abandoned_machines_halt_a_successor_that_reuses_one.py`, expected to fail). That is new with these rules. We keep it, since a trial on most of the seeds would otherwise serve in silence.
A founded cluster does not halt for a restored one that still votes at a seed, which may be a trial; so a second founding over one without a quorum serves
(`lost-data/a_second_cluster_serves_beside_a_restored_one_without_a_quorum.py`, expected to fail).
A cluster that an earlier release restored, or that was founded apart with the same secret, has no such mark, and is still believed after a failure timeout
(`lost-data/an_emptied_node_joins_a_cluster_founded_apart_with_its_secret.py`, expected to fail). Never believing it would shut out a node that is given living nodes as its seeds.
The restored kind needs an earlier program, and has no case. It was tried by hand, as `an_emptied_node_joins_a_copy_while_its_true_seeds_are_down` with the backup and the restore made by 4f559c5.

**Tests.** In `lost-data/`: `a_restored_copy_takes_an_emptied_node`, `a_cluster_takes_back_a_seed_that_has_moved`, `an_emptied_node_follows_a_retired_seed_into_a_copy`,
`an_added_node_follows_retired_seeds_and_halts_the_cluster`, `an_emptied_node_joins_a_copy_while_its_true_seeds_are_down`, and the others in the tables.

Cost: a blank node whose seeds are all down or blank, and differ from the other nodes', waits. Any call used to bring it in. If they differ and only some are down, it joins a failure timeout later.
In a restored cluster it always takes that long, and waits until all its seeds are up or it is given others. Format: one more field in the lineage. Protocol: two more in the greeting.
Emptied seeds of a restored cluster that has no voter among them join a failure timeout later, and only when all are up.
