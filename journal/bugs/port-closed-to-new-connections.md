# A leader whose port closed only to new connections kept its office

> Heartbeats on old connections hid that no other call could reach it. Found by the simulator.

**How it showed.** Seed 8 of [the simulator](../decisions/simulator.md). A follower's port was closed as a firewall does that tracks connections: those that existed went on. Then it was elected.
For two minutes both other nodes had their heartbeats answered, and every request through them was `unavailable`. Nothing was lost.

**Cause.** Each service has a connection of its own. Every node keeps the one for heartbeats open to every voter, and dials the one for calls only when it needs it.
A leader [makes way](closed-port.md) when the voters' heartbeats do not arrive, and these did.

**Fix.** A node that cannot connect to another for calls, for two failure timeouts, also ends its connection for heartbeats to it (`ledger/src/context.rs`). The old rule then applies.

Sending calls on the heartbeats' connection was the other option. Long calls would delay heartbeats, and that leader could still take in no new node.

**Test.** The scene `closed_port`, and on real sockets `hangs/a_leader_that_takes_no_new_connections_stays_in_office`.

Cost: one look into a map for each call to the leader. Requests through other nodes fail for 14 to 29 s before the lead moves.

## Calls on the heartbeats' connection

That wait was [seen under load](../runs/promises-with-steady-gangs.md), and by hanging up, sound members fell silent and were evicted. So the other option has replaced the first fix.
After a dial for calls has failed, they go over the heartbeats' connection for two failure timeouts, and then the node dials again. The leader keeps its office. A new node reaches it through another voter, and it still makes way if most voters lose their connections.

Cost: one request in eight seconds waits 1.5 s for the dial, and a long answer can delay a heartbeat meanwhile.

**Test.** `hangs/a_leader_whose_port_has_closed_refuses_requests_for_a_while`.
