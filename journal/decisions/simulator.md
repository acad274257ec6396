# Ledgers under a seed

> Real ledgers run on a simulated clock and network, in aimed scenes that a seed varies. It catches 17 old bugs, and found two new ones.

## The problem

`ledger` grew by 43% in one round of fixes, and in recovery each fix led to the next. Its faults could be tried only on real clocks, in scripted scenes of 10 to 140 s each.
A failure seldom came twice.

## The seam

| What | How | In the shipped program |
|---|---|---|
| sockets | `transport/src/net`, chosen by `--cfg simulated` | the same calls as before |
| threads | `ledger/src/threads.rs`, likewise; Clippy refuses Tokio's own | the same |
| clocks, chance, the order of hash tables | the simulator's program defines `clock_gettime` and `getrandom` | nothing at all |
| disks | real files in memory, [which stand for the cache](#disks); each write first waits up to 15 ms, or now and then 300 | nothing at all |

openraft, rustls and redb run unchanged. Each node has a Tokio runtime with a paused clock, and all advance in steps of 10 ms on one thread. To kill a node is to drop its runtime.

| Option | Verdict |
|---|---|
| A Cargo feature | Features are unified across a workspace, so `cargo test --workspace` could have given the program a simulated network. A compiler flag reaches no other build |
| Tokio's `Instant` in place of the standard one | A first trial did so, in 18 files. `record` then needs Tokio, and any new import lets real time in |
| turmoil 0.7 | That trial ran on it. It cannot pause a host, nor close a port to new connections only, which found a bug here. The network that replaced it has 200 lines |
| madsim | Not tried. It needs patched dependencies |

One seed in 23 is run twice, and must print the same, with a hash of all that was acknowledged and when.

## What is checked

Clients on every node make datasets, fits, evaluations and tokens, and revoke tokens. Each acknowledgement is a *fact*, which other clients keep putting to other nodes.
After the faults, every node must acknowledge writes within 120 s, the voters must be whole again, and all facts are put once more.
A recovery or a restore excuses only what its disk was not known to have, and issued tokens. It never excuses a revocation or a repeated id, but for the `seq` of a lost evaluation.

openraft's debug assertions are on. `record` asserts its invariants after each command, there, in its own tests and in any debug build. A release does not, since one bad command would then stop every voter at every start.

## Why scenes are aimed

In the first trial, 161 seeds of random faults missed a gate that was weakened to a bare majority, and an aimed scene caught it in 16 of 16. So only one seed in five is random.
The seed varies the sizes, victims, orders and pauses of the other sixteen scenes.

Old bugs were put back one at a time, each by disabling its fix. The seeds are among CI's 400, of which a scene has 20.

| Bug | Scene | Seeds that failed |
|---|---|---|
| [a bare majority passes the gate](stale-disks.md) | `stale_disk` | 2 of 6 |
| [two-bad-disks](../bugs/two-bad-disks.md) | `two_bad_disks` | 6 of 6 |
| [former-voters](../bugs/former-voters.md) | `suspended_voters` | 6 of 20 |
| [retired-leader](../bugs/retired-leader.md) | `rollout` | 1 of 20 |
| [two-voters-and-a-wiped-disk](../bugs/two-voters-and-a-wiped-disk.md) | `two_voters_and_a_wipe` | 6 of 6 |
| [third-log-never-asked](../bugs/third-log-never-asked.md) | the same | 3 of 6 |
| [voter-moved-during-a-stop](../bugs/voter-moved-during-a-stop.md) | `move_during_a_stop` | 4 of 6 |
| [closed-port](../bugs/closed-port.md) | `closed_port` | 4 of 6, beside one that failed anyway |
| [restart-beside-a-closed-port](../bugs/restart-beside-a-closed-port.md) | the same | likewise |
| [recovery-from-a-lagging-disk](../bugs/recovery-from-a-lagging-disk.md) | `recovery_from_a_short_log` | 6 of 6 |
| [objection-forgotten](../bugs/objection-forgotten.md) | the same | 8 of 20 |
| [rival-recoveries](../bugs/rival-recoveries.md) | `lost_recovery` | 5 of 6 |
| [wiped-voter-follows-a-refused-recovery](../bugs/wiped-voter-follows-a-refused-recovery.md) | `refused_recovery_of_a_working_cluster` | 8 of 20 |
| [lagging-voter-follows-a-refused-recovery](../bugs/lagging-voter-follows-a-refused-recovery.md) | the same | 5 of 20 |
| [repeated-ids](../bugs/repeated-ids.md) | `restore` | 6 of 6 |
| [revoked-token](../bugs/revoked-token.md) | any; here `stale_disk` | 5 of 6 |
| [a recovery revives a token](../bugs/history-goes-back.md) | `lost_majority` | 1 of 6; before its fix, 14 of all 400 |

Three were missed at first, by six seeds each, and their scenes were aimed better. The lagging voter had more than the recovery, and so refused it. The recovered node seldom restarted while its objector was down.
And the suspended voters found news of the new voters in their sockets. `retired-leader` is caught by luck, so a change of the code may lose it.

The new bugs are [a deaf leader](../bugs/deaf-leader.md) and [a port that closes only to new connections](../bugs/port-closed-to-new-connections.md).

## Disks

Random faults on real disks lost nothing in 43,000 operations, while independent testing found five losses that lay between two steps of a write. So the simulator's program also defines
`pwrite64`, `write`, the syncs, `rename`, `linkat`, `unlink` and `posix_fadvise64` (`simulator/src/disk.rs`). For each block and name that is not synced, it remembers what the disk has.
A power cut puts any of those back. A failed sync leaves blocks in the cache that the disk lacks, as Linux does. A fault comes after a drawn number of calls, so it can fall between any two.

The node's own `Datasets` runs on that in three scenes: uploads, copies, repairs, the scrub, sweeps and setting aside. A trait for the file system would have spared the node's build, but would not have reached redb's calls, or any that bypass it.

These fixes were undone in turn. A scene has 20 of CI's seeds.

| Undone | Scene | Seeds that failed |
|---|---|---|
| [the cache is dropped when the ledger is opened](../bugs/failed-sync.md) | `failed_syncs` | 6 of 20 |
| [advice waits for its writes](../bugs/objection-shown-before-it-is-saved.md) | `stop_at_the_advice` | 20 of 20 |
| [the note is synced](../bugs/late-notes.md) | `tables_on_bad_disks` | 19 of 20 |
| the note is begun with the first file | the same | 6 of 20 |
| an upload waits for its holders' notes | `older_ledgers` | 5 of 20 |
| [a failed `unlink` is tried again](../bugs/sweeps-keep-deleted-tables.md) | `tables_on_bad_disks` | none. Most likely the folder's sync fails too, which also has it tried again |

Its first run found that [the advice flickered](../bugs/objection-shown-before-it-is-saved.md) beside a working cluster, under the new rule.

With four more scenes, CI's seeds are 0..580, and each scene still has 20. These were undone in turn on those seeds:

| Undone | Scene | Seeds that failed |
|---|---|---|
| the cache is dropped when the ledger is opened | `failed_syncs` | 6 of 20 |
| advice waits for its writes | `stop_at_the_advice` | 20 of 20 |
| the note is synced | `tables_on_bad_disks` | 17 of 20 |
| [a save asks about its file](../bugs/late-notes.md#a-power-cut-just-after-a-late-copy) | `late_copies` | 16 of 20 |
| [every change has a joint entry](../bugs/a-third-seat-without-a-joint-entry.md) | `unheard_return` | 20 of 20 |
| [a moved folder speaks until the change has ended](../bugs/moves-amid-a-start.md#one-folder-counted-twice) | `moved_voter_counts_twice` | 5 of 20 |

Fresh seeds from 7,000,000 were then run on crowded cores, and stopped after about 1,720. None failed. The 20,000 that were asked for have not been run.

## What is not simulated

- **Two releases.** An upgrade is a restart under another build's name, with the same code. `tests/test_upgrade_under_faults.py` and `scripts/test-upgrade` run real ones.
- **Full and hung disks,** torn blocks, and files or folders that a power cut unmakes. Nor a failure while a node first opens its folder.
- **The rest of the node:** its HTTP, its runs, and uploads in parts. Clusters of one and receipts are not, either.
- Wrong clocks, zones, bandwidth, and races between threads.

[What covers those disks](../runs/wrong-answers-and-the-simulator.md#bad-disks) instead, and the old bugs put back once more, are in a later check.

Cost: a second build of `node` and what it needs, and about two seconds of a core for each seed.
