# The ledger

> The record, and who is alive.

**Problem.** Results must be on two disks before anyone is told, in order, with any node serving any request. A small
evaluation computes in about 100 ms, so the record may add milliseconds and no polling interval. And 1,000 nodes must
be able to use it at once.

## Decisions

**Three or five voters; the other nodes are not Raft learners.** A learner on every node would make every commit a
thousand messages from one core, and give each node a copy that may be stale. Instead the others call the leader. A
heartbeat is a long poll that returns when that node's assignments change, so a commit wakes only its gang. The price
is that every read goes to the leader, and costs a round of Raft heartbeats there. Reading under a lease would save that,
but depends on clocks that a paused machine does not keep. Learners were not measured.

**Assignments are a level, not events.** A node is told everything that it should be doing, with a version. A lost
answer, a new leader and a restart then need no code of their own.

**Admission is decided by the leader and logged, not computed while applying.** Computing it in the state machine was
the first plan, and saves a commit. But then a release with another policy replays the log into other gangs and run
numbers, rejects the logged verdicts, and loses saved results. Logging the decisions also lets admission use what only
the leader knows: who is answering, and which links are cut. So an evaluation is three commits: submit, start, verdict.

**The record lives in memory; redb holds the log and one snapshot.** The log is mirrored in memory too, so the file is
read only at start, with its checksums verified. One thread writes, and syncs all that is waiting in one transaction.
A snapshot is taken every 8,192 entries. Settled evaluations are in neither, but [on pages](history.md).

**Every write has a key.** If the client sent none the node draws one, so it can repeat a call across a change of
leader without asking whether it went through. A key is compared on what the client chose, not on what the node added
(the holders of a file differ from one try to the next).

**One disk is refused in the state machine.** Once there have been two nodes, a client's command that is applied while
there is one voter comes to `unavailable`. A check before proposing would race with the change of voters.

## Measured

`cargo run --release -p cholla-ledger --example throng -- NODES FITS GANG SECONDS`: all nodes in one process on four
threads, loopback, one ext4 disk, on a 32-core Xeon that other work was loading (load average 53). Runs answer at
once, so this is the ledger's whole overhead. One run each.

| Nodes | Fits | Gang | All joined | Evaluations a second | Submitted to saved: median, slowest |
|---|---|---|---|---|---|
| 3 | 1 | 1 | 0.09 s | 250 | 3.7 ms, 11 ms |
| 4 | 1 | 4 | 0.04 s | 204 | 3.6 ms, 17 ms |
| 16 | 12 | 3 | 0.26 s | 1,175 | 9.8 ms, 49 ms |
| 1,000 | 12 | 160 | 1.6 s | 81 | 145 ms, 258 ms |

No node was evicted. The goal at 1,000 nodes is 1.4 evaluations a second. A leader that has one core, and computes
as well, was not measured.

## What went wrong

- Shutdown hung. Once stopped, a call failed at once, so the heartbeat loop spun without ever yielding, and the
  cancellation wrapped round it never got to run. The loop now looks at the flag itself.
- The status named both the old and the new voters during a change, so a replacement looked finished when it was not.
  A test caught that, but not on every run. The record now names the old ones until the change is complete.
- When all three voters left at once, a sound node was evicted. Voters that had been replaced still named their last
  leader, and it followed them round for 9 s. Now only a present voter gives a hint, and a caller follows one hint at
  most before it goes back to its list.

## Limits

- The nodes of a cluster must run the same release. Older files are [converted](upgrades.md).
