# Disks that come back empty or old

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

## The gate (`seat/gate.rs`)

A voter's Raft identity is its address. Every process starts mute, and asks the other voters for their vote and last
log entry. The greatest of each is its *floor*. It raises its vote to the floor and starts Raft. It then refuses any
candidate whose log is below the floor, and does not stand until it has that log itself. So it behaves as if it
remembered, provided that the floor is at least all that it forgot. That is so when:

- **a leader answers** that a quorum confirmed it after the question came; or
- **enough disks answer** that every majority has two among them, so that one stale disk is outvoted: both of 2,
  all of 3, four of 5.

A unit test tries every majority, stale disk and set of answers for two to five voters.

## What cannot be had

Suppose that only B and C answer. Either B is sound and A is gone for good, and they must go on. Or B is old and A is
late, and they must not. The two disks can be byte for byte the same in both cases, so no protocol is right in both.

So the gate waits three failure timeouts (12 s) for the rest, and then accepts a majority, but only of disks against which
there is no evidence. There are four kinds, and the last shuts the gate whoever answers:

| Evidence | Catches |
|---|---|
| The log is empty | a wipe; a damaged file, which is set aside |
| The file lacks its *seal*: its own inode and birth time, written once it has caught up | a restored copy; a restart half way through catching up |
| Each log entry says how much every voter had synced, and this one now has less | a rollback to before the lagging voter's last entry |
| Every node, voter or not, carries the highest committed index that it has seen | any rollback, if one node that saw the commit is still running and in reach |

`cholla node --wait-for-voters` makes the wait endless.

## The fault model

Nothing acknowledged is lost under any crashes, power cuts, pauses and partitions, together with **one** voter's disk
being empty, old or damaged. That fault is over once the voter has caught up. There are two exceptions.

1. A disk is rolled back beneath the file system (so the seal holds), to a moment no earlier than the last entry of
   the voters that lag; *and* every voter with the later entries is away for 12 s; *and* no node that saw them is running.
2. With five voters: a voter grants a vote, crashes, loses it from its disk and passes the gate, while that one election
   is still open and its candidate is not among those who answer. Closing this needs crash counters in every Raft message.

The cluster comes back by itself if all voters return, whatever one disk holds, or if a majority return with sound disks.
Of three voters, one wiped *and* one gone for good is two losses, and needs an operator.

## Founding

There is no flag for the first start, because the flag would still be on the command line after a wipe. The lowest seed
founds a cluster only when every seed answers that it has never been in one. A node that is its own only seed has nobody
to ask, so it listens for 1.5 s, and a leader calls at its seeds twice a second. That is weaker: if such a node is
wiped while it is cut off, it founds a second cluster, which the first ignores. So does wiping all the seeds at once.

## When the quorum is gone for good

`force_recovery` makes one stopped voter's log the whole truth, under a new *lineage*. Every message carries its
lineage. A node that meets a later one renames its own file and joins, so the old voters can do no harm by returning
to it. They could still form a majority among themselves while cut off from it, which is why this is an operator's decision.
All members rejoin under new identities, because run numbers from the lost tail will be given out again.

## Measured

Five node processes on one machine, all killed and started again, until a write was acknowledged: 0.3, 0.1 and 0.3 s.
With the leader never coming back: 12.8, 12.6 and 12.7 s. (`tests/cluster/disks.rs` has the cases, without the times.)

The black-box checker (`tests/checker`) kept 16 of 16 promises in each of three runs of selected faults, its `amnesia` among them:
seed 31 on 4 nodes (23 faults, 12,902 results), seed 32 on 8 (20, 12,518) and seed 33 on 3 (17, 13,857). It kills
processes, which keeps unsynced writes, so these runs say nothing of a real loss of power.
