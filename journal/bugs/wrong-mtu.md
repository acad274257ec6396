# A node that gets no full packets hangs its evaluations

**How it showed.** The way to one node of four dropped packets of full size, as after a wrong MTU. Its evaluations stayed `running` for as long as that lasted, and the status looked well. Found by the independent testing of the core under faults.

**Cause.** Heartbeats and the leader's calls are short, and passed. The answer with the node's assignments never did.

**Fix.** A member whose heartbeats name the same outdated assignments for eight seconds counts as sick, and loses its vote (`ledger/src/leader/detector.rs`). That holds whatever keeps them from it.

It would miss a node that cannot send its answer, and a leader that gets none. So every four seconds each node also has a voter send 10 kB back (`ledger/src/echo.rs`).
If that times out twice with every voter, while short messages still pass, the node acts as if its disk hung: it is sick, cannot vote, and hands on the lead.

We first built only the echo, with a short one on a new connection as its control. That never fired, since a TLS handshake does not fit in a short packet either.

**Test.** `hangs/one_node_that_gets_no_full_packets_hangs_evaluations`, which tries both ways and the leader, and the checker's `no_full_packets`.

Cost: one connection and 5 kB a second for each node.
