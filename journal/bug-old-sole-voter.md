# One old disk erased the saved results on every node

**How it showed.** A cluster grew from one node to three, and saved results. The first node came back on its disk from when it was alone, a few seconds before
the others. It elected itself, they took it for their leader, and it overwrote their logs.

**Cause.** A sole voter is its own majority, so nobody outvotes its disk, and the gate trusts any leader. Raft then prefers the later term. Only a sleep of 1.5 s stood in the way.

**Fix.** Every start of a sole voter begins a new *branch* of the lineage, which notes the last change of voters on its disk (`directory.rs`). Nodes of different
lineages neither replicate nor pass calls to each other. The branch gives way to any node that knows of later voters: the old disk is set aside as `ledger.superseded`, and
its node catches up like an empty one. If both sides have gained voters, neither gives way, and both say so in their logs. A file that is set aside no longer replaces an earlier one.

Comparing terms and indices was the other option. But the old disk's log can grow longer and later than the true one, and then looks like its continuation.

**What no fix can remove.** Until another node reaches it, the old disk is byte for byte that of a sound cluster of one, and answers as one. Its status says that nothing is
saved twice. What it acknowledges meanwhile is only in the file that is set aside.

**Tests.** `lost-data/one_old_disk_erases_saved_results_on_every_node.py`, and `a_disk_from_before_the_cluster_grew_overwrites_nothing_however_long_it_has_led`.

Cost: one sync when a sole voter starts. Format and protocol: the lineage has one more field, which old folders get by default.
