# Each deletion woke every member, and several calls listed them all

**Found by** the independent testing on separate machines, and by reading every call that a node makes to the leader.

**How it showed.** A deletion answered all held heartbeats at once, each with the member's whole assignments. All members then called again, and stayed in step from then on.
The answer named only the last 16 files. So a dataset of more parts sent every member that had any file to the leader, at the same moment.

**Cause.** Any member may have kept a copy, so the record marked the assignments of all as changed.

**Fix.** From format 26 the record keeps the last 256 condemnations with their places in the log (`record/src/state/news.rs`). A heartbeat's version says which a member has heard of. Its next regular answer names the others, and has no assignments.
Up to eight members are still woken, so a small cluster erases at once. Waking only the recorded holders would not do, since nobody records a gang's spare copies.

| Call | Grew with the cluster by | Now |
|---|---|---|
| The members' memories, for a gradient, a retry, or a wait for a quorum | 10 B a member | counted by size |
| Who keeps a map's variances | the whole status, 190 B a member | the leader names three |
| `/v1/runs` and `/metrics/cluster` | the same | totals |
| A new node's `/v1/ready` | a handshake with each voter from every node, and 25 more calls if one took 250 ms | beyond 50 members, one question to the leader |

`/v1/status` lists the nodes, as it must. An upload reads the status only once all its targets have failed.

The first version did not wake a member that had been ordered to fetch the deleted file either, and it tried for ever. The independent testing of large clusters found that. Such a member is woken now.

**Cost.** Beyond eight members a copy is erased up to one heartbeat later. The record has a new field, and a heartbeat's answer too. Under an earlier leader each new query takes one more round trip.

**Tests.** `a_deletion_wakes_no_member_of_a_large_cluster_and_each_hears_only_what_it_has_missed` and `what_nodes_ask_about_all_members_is_as_long_among_many_as_among_few` in `record`, `hangs/a_dataset_deleted_amid_its_repair_is_fetched_for_ever`, the deletions in the simulator's crowd, and `tests/test_crowds.py`.
