# A node that nobody can call stops the work

**How it showed.** A firewall closed one node's port, while its own calls still went out. As the leader it evicted the four sound nodes, and the cluster was down. As a worker it had every map refused. Found by the independent testing of the core under faults.

**Cause.** Health was judged by heartbeats, which a member dials, and by Raft's acknowledgements, which the leader dials. Neither needs the node's own port.

**Fix.** A leader that is about to evict first calls the voters that it does not hear. If a majority answers, it hands the lead on. It also calls one member each beat, and one that no voter reaches four times in a row counts as sick and loses its vote (`ledger/src/leader/closed_ports.rs`).
On a large cluster that round is slow. Meanwhile the node [sends its files](copies-without-a-way.md) to their holders.

**Test.** `hangs/a_leader_that_nobody_can_call_stops_the_whole_cluster` and `hangs/one_node_that_nobody_can_call_fails_every_map_it_computes`.

Cost: one empty call a second. Five nodes served again after 11 s, where a dead leader takes 3.
