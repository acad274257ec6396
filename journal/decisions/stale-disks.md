# Disks that come back empty or old

> Disks that come back old, and a default that lost data.

**Problem.** Raft assumes that a voter remembers. Let A and B commit a result while C lags. B comes back with
yesterday's disk, and B and C elect a leader that never saw it. B cannot tell that its disk is old. Yet when every
node loses power at once, the cluster must come back by itself, from those same disks.

## Options

1. *Trust the disk.* Loses the result above.
2. *A restarted voter is a new member, which a live leader must add.* Safe, and simple. But after a power cut there is
   no leader, and with two nodes there is no quorum to add it. It needs a second protocol, to found a new group from
   old disks, and that is a consensus problem of its own.
3. **Keep the seat, and put a gate before it.** Chosen: one path serves a restart, a wipe, a power cut and a new voter,
   and Raft still makes every decision.

## The invariant

**No node gives up an entry that was acknowledged, whoever asks, and no node answers from a log that may lack one.** Against that
stands the other duty: with one faulty disk at most, a cluster whose nodes are all back goes on by itself. Raft keeps both among voters that
remember. Each way round Raft has one rule.

| Way round | Rule | Where |
|---|---|---|
| A voter's disk is old, empty or unreadable | its floor covers all that was committed, and some voter has that floor | `seat/gate.rs` |
| A sole voter's disk is old, and nobody can outvote it | it waits for its other seeds, and each of its starts begins a branch, which gives way to a history that went on without it | `seat/survey.rs`, `directory.rs` |
| Former voters elect an old disk | a log that lacks a committed change of voters leads nobody | `seat/outdated.rs` |
| An operator recovers from one disk | a survivor that has more keeps its log, and stops the recovery | `recovery/mod.rs` |
| Every seed is empty | only an operator founds a cluster | `seat/founding.rs` |

## The gate (`seat/gate.rs`)

A voter's Raft identity is its address. Every process starts mute, and asks the other voters for their vote and last
log entry. The greatest of each is its *floor*, leaving out the logs of nodes that no longer vote. It raises its vote to the floor and starts Raft. It then refuses any
candidate whose log is below the floor, and does not stand until it has that log itself. So it behaves as if it
remembered, provided that the floor is at least all that it forgot. That is so when:

- **a leader answers** that a quorum confirmed it after the question came; or
- **enough disks answer** that every majority has two among them, so that one stale disk is outvoted: both of 2,
  all of 3, four of 5. Every majority must also have one that is not empty ([why](../bugs/former-voters.md)).

A unit test tries every majority, stale disk and set of answers for two to five voters.

## What cannot be had, and our wrong first choice

Suppose that only B and C answer. Either B is sound and A is gone for good, and they should go on. Or B is old and A is
late, and they must not. The two disks can be byte for byte the same in both cases, so no protocol is right in both.

At first we chose to go on. After 12 s the gate accepted a majority of disks against which there was no evidence. Each
file carried its own inode and birth time, to catch a restored copy, and each log entry said how much every voter had
synced, to catch a rollback. We knew of the case that slipped through, wrote it down here, and judged it remote.

The black-box checker turned that paragraph into a fault, `no_witness`: cut C off, snapshot B's disk, let A and B save
for 2 s, kill both, bring B back rolled back, and keep A away for 30 s.

    cd tests; python -m checker --seed 11 --nodes 3 --faults no_witness --wide-sites 3000

B and C elected a leader. Saved results read 404, seqs were given out twice, and when A came back its good copy was
overwritten. That took one bad disk, which is what the gate is for, and nobody was told. A wait is seen and can be
ended; a loss like this is neither.

So the gate now waits without limit, and going on with less is an operator's act, `cholla recover`. The same run keeps
16 of 16 promises (846 results saved, 132 requests refused as `unavailable`). The timer, its flag and both kinds of
evidence are deleted. One check stays: every node carries the highest committed index that it has seen, and the gate
does not open below that.

## Keeping one loss from leading to the wait

Just removing the timer would have been wrong too. On three nodes a lost voter kept its seat for ever, so any later
restart would have waited for a machine that died a month ago. Now:

- **A lost voter that no node can replace loses its seat** three failure timeouts after its eviction, 16 s in all. The
  other two then restart freely, and it is made a voter again when it returns. Dropping it at once was the other
  option. But then a short cut that moves from one node to the next would stop the cluster, since two voters cannot
  spare one. That price is still paid after a longer absence, for the moment between its return and its promotion.
- **Five nodes have five voters**; it used to take seven. They come back from a power cut without any one of them.
- Four nodes keep three voters. Four voters would also come back without one (three of four outvote a stale disk), but
  a split into two and two would stop both halves. Not tried.
- Two nodes never could go on without one, since nothing could be saved twice.

## The fault model

Nothing acknowledged is lost under any crashes, power cuts, pauses and partitions, together with **one** voter's disk
being empty, old or damaged. That fault is over once the voter has caught up.

## A promise that is forgotten but still counted

With five voters, one promise does not complete a majority. A voter grants a vote *or acknowledges an entry*, crashes, loses
that from its disk, and passes the gate without hearing from the candidate or leader. That one still counts the promise, and
completes its majority with a third voter. We found this by reasoning, and left it open for a while, as too subtle to mend.

1. *Quorums of four in five.* Safe, and no better than three voters at surviving losses.
2. *Let promises expire,* and wait that long at the gate. It rests on clocks, which a suspended machine stops.
3. *A second round for every commit.* A round trip on every write, for a case that needs a lost disk.
4. *Every answer names the restarts that its sender knows of.* The asker must then track which promises are still open.
5. **Pay only at the gate** (`seat/fence.rs`). Chosen.

If a leader answers, it now commits a fresh entry where it used to confirm its term. Every majority without the restarted voter
then meets a node that has that entry, and so no older campaign can succeed. If none does, the voter has the others *fence*
the voters that it cannot hear, on disk, and asks again. A fenced node gets no promise until it has been seen out of its
campaign. So a third voter either promised before it testified, and the floor has it, or never will. The price is at most one
more election, for a leader that was cut off during another voter's restart.

**The loss is real, and the first fences had a hole.** `tests/cluster/fences.rs` puts a relay before each port, which lets
heartbeats through and keeps one verdict from all but one follower. That follower is rolled back and restarted, the verdict is
let through to a third voter and read as saved, and the three that lack it go on alone. At 9ccfef4 both its tests
lost that result in each of three runs. Review of the fences found three faults:

- A voter that is catching up lowers its floor when the node that had the last entry falls silent. It did so without fencing
  that node. The second test lost a saved result that way, with the fences in place.
- Only the newest *voters* were fenced. A leader that is removing itself, or a learner that alone has the entry that promotes
  it, counts promises too, with three voters as well. Now every node is fenced that the last two memberships or a vote name.
- A node asked only the voters in its own log whether a fence could be lifted. A seed with no log kept its fences for ever, and
  would have deposed that leader each time that it was called to vote. It now asks the others too, less often.

`seat/tests.rs` shows the last two, and the half about votes, on real ledgers against a puppet candidate. A fence lives on disks, so the
fault of one old disk is over only when that voter has caught up *and* a leader has committed since.

## Founding

There is no flag for the first start, because the flag would still be on the command line after a wipe. The lowest seed
founds a cluster only when every seed answers that it has never been in one. That is not enough when *all* the seeds
are wiped and the record lives on other nodes. So it first listens for 1.5 s, and every voter calls at the seeds twice a
second. At first only a sole seed listened and only a leader called, which missed three wiped seeds, and any cluster
that the wipe had left without a leader.

If every other node is down or cut off just then, the seeds cannot tell this from a first start: their disks, flags and messages
are the same. For a while we let them found a second cluster, which answered beside the first and only logged an error. The evidence has to come from outside.

| Option | Verdict |
|---|---|
| Keep the voters on the seeds, so that wiping them is beyond the fault model | renames the fault; they would still answer 404 for saved results |
| A mark beside the secret | the secret may be in the environment or on a read-only mount, a replaced machine loses the mark too, and whoever reuses a secret waits for ever |
| A flag for the first start | it stays in the unit file |
| **A file `found` in the seed's folder, removed once used** | chosen: whatever wipes the disk takes the permit too |
| **Halt the second cluster when it meets the first** (`second.rs`) | chosen too, for an operator who creates the file by mistake |

`cholla up` sees all its nodes' folders, so it writes the permit itself when all are empty, and no `command` in `cluster.json` can found anything.
For a bare `cholla node` the permit was at first optional, [and no longer is](../bugs/second-founding.md).

Which cluster is the second needs no clock. Founding takes every seed, so a seed that is called *as a seed* by another cluster is in the later one.
It halts, notes that on disk, and its answers halt its fellows. It does not join the older by itself, since it may have acknowledged results too.
The price: after a deliberate fresh start with the same secret and seeds, one forgotten node with its old folder halts the new cluster. Nothing tells those two cases apart either.
At first any foreign caller did it. So a node that was started without `--seeds`, founded a cluster of its own, and was then given the seeds,
halted a sound cluster until an operator had visited every node. Now a cluster's name holds a hash of its founder's address, and
only a caller with the same founder, or with most seeds as its voters, counts, and [never a seed](../bugs/stray-seed.md).
`tests/test_founding.py` does all this to real nodes.

## When the quorum is gone for good

`force_recovery` makes one stopped voter's log the whole truth, under a new *lineage*. Every message carries its
lineage. A node that meets a later one renames its own file and joins, unless [it has more](../bugs/recovery-from-a-lagging-disk.md), so the old voters can do no harm by returning
to it. They could still form a majority among themselves while cut off from it, which is why this is an operator's decision.
All members rejoin under new identities, because run numbers from the lost tail will be given out again.
`tests/test_recovery.py` does this to real nodes, and then restarts them all.

## Measured

Five node processes on one machine, all killed and started again, until a write was acknowledged: 0.3, 0.1 and 0.3 s.
With the leader never coming back, under the first design: 12.8, 12.6 and 12.7 s. (`tests/cluster/disks.rs` has the cases, without the times.)

Under the first design, the black-box checker (`tests/checker`) kept 16 of 16 promises in each of three runs of selected faults, its `amnesia` among them:
seed 31 on 4 nodes (23 faults, 12,902 results), seed 32 on 8 (20, 12,518) and seed 33 on 3 (17, 13,857). It kills
processes, which keeps unsynced writes, so these runs say nothing of a real loss of power.

With the wait, the checker's whole schedule (`--wide-sites 3000`) kept 16 of 16 on 5 nodes (seed 42, 55,517 results), and
14 of 16 on 3 (seed 41, 22,002). That schedule ends by destroying three nodes, which there was all of them, so the last work
never ended. An earlier try at both was cut short by our own time limit, without a verdict.
