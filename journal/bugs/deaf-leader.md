# A leader that could not hear was never replaced

> Its silence lasted just as long as its followers' timers, with no time to spare. Found by the simulator.

**How it showed.** Seeds 50, 130 and 230 of [the simulator](../decisions/simulator.md)'s first run. Nothing reached the leader of three voters, while its own messages arrived.
It gave up its office after two seconds, and the other two elected nobody in two minutes. Nothing was lost.

**Cause.** A leader without a quorum falls silent and sends again by turns, so that its followers' leases can end. Each turn lasted 3 s, which is the least that openraft allows: a lease and the longest election timeout.
But a follower looks at its timer only every 300 ms, and then needs a round of pre-votes. The heartbeats came back first, every time.

**Fix.** A turn lasts 3.8 s (`ledger/src/raft.rs`).

My first guess was that the simulated network was at fault. Real TCP stops sending when no acknowledgement comes back, so a plain one-way cut soon silences both directions.
A proxy that acknowledges for a node would not, and the setting exists for just this case. So the network stayed as strict as it was.

**Test.** The scene `deaf_leader`. It has not been reproduced on real sockets.

Cost: after a loss of the quorum, a follower that returns with a shorter log may wait 0.8 s longer for its leader to speak.
