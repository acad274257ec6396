# One old disk erased the saved results on every node

**How it showed.** A cluster grew from one node to three, and saved results. The first node came back on its disk from when it was alone, a few seconds before
the others. It elected itself, they took it for their leader, and it overwrote their logs. Found by the audit of 04f2766.

**Cause.** A sole voter is its own majority, so nobody outvotes its disk, and the gate trusts any leader. Raft then prefers the later term. Only a sleep of 1.5 s stood in the way.

**Fix.** Every start of a sole voter begins a new *branch* of the lineage, which notes the last change of voters on its disk (`directory.rs`). Nodes of different
lineages neither replicate nor pass calls to each other. The branch gives way to any node that knows of later voters: the old disk is set aside as `ledger.superseded`, and
its node catches up like an empty one. If both sides have gained voters, neither gives way, and both say so in their logs. A file that is set aside no longer replaces an earlier one.

Comparing terms and indices was the other option. But the old disk's log can grow longer and later than the true one, and then looks like its continuation.

**It still answered alone,** for as long as the others were away, although its command line named them. It denied saved results, and acknowledged work that was then set aside.
So a sole voter's gate now stays shut until all its other seeds have answered (`seat/survey.rs`). The first start after a restore or a recovery is exempt: an operator has just
vouched for the disk, and the other seeds may be gone. At first that lasted until the node had led, so a recovery that had been refused answered alone at its next start
(`a_refused_recovery_does_not_answer_at_its_next_start`). `cholla up` adds new nodes to the seeds, up to three.

**It could also gain a new node first.** Then neither branch gave way, and both answered for good. The branch that began later by the clock is the old disk's, since the true one had grown
by then. It now halts as a second cluster when the two meet (`Directory::is_offshoot_of`).

**What no fix can remove.** Take a node whose only seed is itself, and two runs. In one it is a cluster of one, and restarts. In the other the cluster grows, stops, and the node restarts first on its old disk.
Its folder, its flags and its silence are the same in both, and a backup or a mark in the folder goes back with the disk. It must answer in the first, because a restarted node needs no operator.
So it answers in the second, until another node calls. The same holds if all its other seeds are emptied, which is what new nodes look like, and for a copy made between a restore and the first start.
We could make every such restart wait for an operator, or refuse to grow a cluster with one seed. Either would stop sound clusters, to guard against an old disk while all other nodes are down.
The evidence has to be on the command line, so a node of a larger cluster that is its own only seed says so in its log.

**Tests.** In `lost-data/`: `one_old_disk_erases_saved_results_on_every_node.py`, `a_disk_from_before_growth_answers_alone.py`, `an_old_disk_grows_a_second_history.py`, and, expected to fail,
`an_only_seeds_old_disk_answers_alone.py`. Also `a_disk_from_before_the_cluster_grew_overwrites_nothing_however_long_it_has_led` and `test_a_disk_from_before_cholla_up_was_given_more_nodes_waits_for_them`.

Cost: one sync when a sole voter starts. Availability: a sole voter that restarts waits for seeds that are down or not yet set up, and names them. Format and protocol: the lineage has one more field, which old folders get by default.
