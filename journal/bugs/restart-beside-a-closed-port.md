# A restart beside a voter with a closed port stopped the cluster

**How it showed.** One of three voters restarted before another, whose port was closed, had lost its vote. The cluster waited until that port opened. Found by review of [the checker's runs](../runs/half-broken-runs.md).

**Cause.** A restarted voter's disk may be stale, so [it must hear both others](../decisions/stale-disks.md). It could only call them.

**Fix.** Each voter calls the others twice a second. One that cannot be called gets the question in the answer, and calls again with what its disk says (`ledger/src/survey/witnesses.rs`).
A nonce shows that this is later than the question, and it raises the same fences first. So the gate's rule is unchanged.

**Test.** `hangs/a_restart_beside_a_voter_with_a_closed_port_stops_the_cluster`, for a leader's port and for a follower's.
