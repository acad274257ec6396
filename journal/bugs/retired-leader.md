# A rolling restart stopped the cluster for good

**How it showed.** The leader got SIGTERM and handed its vote over, and another voter restarted just then. All nodes were back, and none was ever elected.
Found by the audit of 04f2766.

**Cause.** The retired leader ended with an entry that nobody else had. The gate took the longest log of any node as the floor, so the voters waited for
an entry that only a leader could send them, from a node that could never lead.

**Fix.** The floor is the longest log of a voter or a leader (`seat/gate.rs`). That covers all that is committed, since a commit needs a majority of the voters. A node
with a longer log may still be counting acknowledgements for it, so it is fenced like one that has not answered.

**Tests.** `lost-data/a_retired_leader_keeps_a_restarted_cluster_down.py`, and `a_retired_leaders_extra_entry_is_fenced_and_not_waited_for`.

Cost: none.
