# Deciding that a node is lost

> The record, and who is alive.

**Problem.** A dead node stalls its gangs until it is declared lost. But a false loss is dear too: two in one
evaluation refuse it. The nodes have one busy core, with round trips of up to 330 ms.

## Decisions

**The leader hears everyone; there is no gossip.** The design suggested that nodes watch each other, so that none talks
to all 1,000. But each node needs a channel for its assignments anyway, and that long poll is a heartbeat a second for
free. With 1,000 nodes in one process it evicted nobody (`ledger.md`). Gossip was not measured; it would still need
the leader to make its suspicion official.

**Four seconds of silence, on the leader's monotonic clock.** Every other time in the ledger is a fraction of that one.

**The leader doubts itself first.** What it has heard belongs to an *office*, which ends if it is deposed, has had no
quorum for 2 s, or finds that it slept for 1.5 s. Each new office gives everyone the full timeout. If over a third
of the members (and more than three) fall silent together, it waits three times as long. That doubt lasts one timeout
more: as first written it ended when two thirds were back, and would have evicted the rest.

**A node that cannot reach the leader goes through another voter.** Otherwise one badly connected leader would evict
many sound nodes, and one fault would refuse evaluations.

**A restart is noticed at once.** A process is a new incarnation, whose joining is the loss of the old one at that
address. An evicted node is told so on its next heartbeat, drops its runs, and joins as another.

**A cut inside a gang costs that run one member, and evicts nobody.** Members complain of peers that they cannot reach.
(Since [silent-links](silent-links.md), only when no relay works, and it is no longer counted as a loss.)
When a complaint has been repeated for 1.5 s, the member that is in most of that run's complaints is taken out of it.
Ties go against one that is silent, then one already lost, then one with other cuts. The first plan was to evict the
culprit. But with a single cut link the choice is a guess, and evicting the innocent end would put a loss on its other
runs, where the guilty end might be the second. The two ends are kept out of the same gang for a minute.

**Losses in an outage are pardoned.** After a power cut every member is replaced, which would refuse everything
under way. A new leader that has had no heartbeat answered for 6 s (or ever) logs a pardon: runs then under way are
repaired or start again, whatever they lose. It errs towards pardon: a leader that restarts and is at once elected again
pardons its own loss, and the evaluation reports none.

**A lost voter is replaced as soon as it is evicted,** or says that its disk has failed. With no spare it keeps its
seat. Shrinking three voters to two would survive a later wipe, but not the first node's return followed by another's death.
(It now keeps it for 16 s only: see [stale-disks](stale-disks.md#keeping-one-loss-from-leading-to-the-wait).)

## Measured

Five node processes on a 32-core Xeon under a load average of 50 to 90, idle themselves. Seconds from the fault, three runs each.

| Fault | Until a write succeeds | Until the node is declared lost |
|---|---|---|
| a worker killed | 0.0, 0.0, 0.0 | 3.9, 3.8, 3.8 |
| the leader killed | 3.2, 3.1, 3.4 | 6.8, 6.9, 6.9 |
| the leader stopped | 3.0, 3.0, 3.0 | 7.2, 7.2, 7.2 |

With 300 node processes on that machine (formed in 2.6 s), three leaders in turn were killed, stopped and killed. They were
declared lost after 6.8, 7.4 and 6.7 s, and no other node was.

The leader's loss then cost an election and a whole timeout of grace. Raft's timers could be shorter, but an election
needs two syncs in a row, and a throttled disk takes half a second over one. So the grace went instead.

## What a silent loss costs, role by role

On 512 machines one evaluation took 18.7 s when a machine was destroyed. We had kept no logs, so **the cause is not proved.** The figures say that no client
changed its node, and that no analyst has a gap of that size in the timed window; so most of the wait fell after it. We stopped a process in each role instead
(SIGSTOP, 16 nodes on a shared 32-core Xeon, 8,000 sites, 0.2 to 0.8 s an evaluation). The slowest evaluation of each run, in seconds:

| The silent node | Before | After | What was wrong |
|---|---|---|---|
| a member, a gang's first, a voter | 4.2 to 4.5 (six runs) | 4.3, 4.3, 4.3 | |
| the leader, in a gang | 7.2, 6.9, 7.1, 7.0, 6.9 | 4.5, 4.2, 4.3 | its successor gave it a new timeout |
| a parent in the tree that spreads a dataset | 5.2, 5.3 | 4.0 | each source was waited for 5 s |
| a holder of the dataset | 10.4, 10.1, 4.4, 5.2 | 4.2, 4.6, 4.3 | the same, at times twice over |
| a client's own node (read, not timed) | 15; 60 in `bench/` | 5 | the client waited to be told of a lost quorum |

**The last leader gets no new grace, unless some voter reaches it.** A shorter grace alone would evict a leader that is cut from three voters and still
looking for the fourth (`tests/cluster/cuts.rs`). So its successor has every voter call it, and only if all fail counts its silence from before the election.
That also exempts it from the leader's self-doubt, which is our best guess at the 18.7 s. If a third of the members need over 2 s to find the new
leader, all limits are tripled: 3 s of election, up to 12 of silence, and 2 of work. On that network they may well, because each must first open a path that it has not used for 30 s.

**So every node now calls every voter each 10 to 20 s,** and a connection for calls is no longer pinged between them. That is about 70 calls a second at a voter of 1,000 nodes.
The search for a leader also skips voters that were silent; it used to come round to the dead one.

**A fetch asks a second source after 1.5 s of silence,** and never has more than two. A parent's stand-in is its neighbour in the tree, so a slow network does not send a whole gang to the three holders.

With 1,000 node processes on that machine (formed in 11.3 s, load average up to 57), three leaders were stopped in turn. They were declared lost after 4.1, 4.2 and 4.2 s, and no other node was.
We also suspected the repair itself. In traces of 50,000 sites on 15 to 17 nodes it ended 0.6 to 1.3 s after the eviction. None of this has delayed first packets, which only separate machines show.

## The client that waited 66 s

When the leader was lost among 1,000 machines, [one client waited](../runs/scale.md#a-thousand-machines) for its first timeout of 5 s and then its second of 60 s.
We stopped the leader of 1,000 local processes while 48 clients polled living nodes with `wait=3`, twice for each program.

| | Polls over 5 s | Slowest |
|---|---|---|
| fd1a3f4 | 26 and 27 of 240 | 6.8 s |
| now | 1 of 276, and 7 of 272 | 5.2 s |

**The first 5 s is reproduced.** A node held a poll for its wait and then for the election too, so over half of the clients would have left a healthy node.
A poll now ends on time with the last answer that it had. That answer was true during the request, so reads stay linearizable. A poll
that has had no answer yet must still wait for the new leader.

**The 60 s is not.** No living node was silent for 7 s. Nor did any come near its limit of 20,000 open files, though these were idle: the most was 2,031.
The likeliest cause is still the network, which held up first packets between two machines, since the client was opening a new connection. That is not proved.

## A dead leader is replaced at once

Killing the leader added 2.9 to 5.1 s to an evaluation, of which about 3 were the lease and the election timeout. And a case that kills each leader in turn once failed to get a given voter elected in 16 rounds.
openraft draws a voter's timeout anew only when it stands. So one that has drawn a long one loses to every restarted node, and the chance of 15 such losses is nearer 1 in 16 than 1 in 32,768.

A voter now pings the leader whenever a connection ends. If the port refuses, it ends the lease as a transfer would, and the voters stand in the order of their addresses, a tick apart (`ledger/src/seat/succession.rs`).
A transfer straight to the next voter would have skipped the pre-vote, so a firewall that rejects one voter's calls could have deposed a sound leader again and again. A leader that is paused, or whose machine has gone, still costs the timeout.
