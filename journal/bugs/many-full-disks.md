# Repairs ended at the sixteenth full disk

**How it showed.** Found by independent testing against a record of requests. Beside 24 full nodes, three holders were replaced in turn by readiness, and 20 of 20 datasets were lost. Among 32 full nodes, a successor with an empty disk never became ready.

**Cause.** The record noted at most 16 stalled fetches of a file. The search for a holder ended there, and readiness excused the file. A 17th stall was dropped and never told again, so that copy was awaited for ever once one of the 16 had gone.

**Fix.** From format 19 every stall is noted, and only a file with no sound copy has a limit. To keep the search short, a member that stalls on a file with several sources is passed over for others as large, until it succeeds. For a file's second copy or second zone, all are asked. A full node refuses before it fetches. At worst the record holds one stall for each member and each file that has a single copy.

**The hour stays, and conflicts with safety.** A node that cannot take a file's second copy becomes ready after an hour, because a full disk may not keep a node unready for ever. A rollout that wipes disks by readiness alone, and waits that long unwatched, can then wipe the only copy. No rule for readiness can keep both promises. But this now takes every disk other than the holder's to refuse the file for the whole hour, where 16 were enough. To wait without end is safe for the data, and has a load balancer leave the node out; 293fd189 does so. A node with a new folder [now does so again](ready-after-an-hour.md).

**Test.** `machines_replaced_in_turn_beside_many_full_disks_lose_datasets` and `many_full_disks_keep_a_new_node_unready_for_ever` in `tests/bugs`, and the last three of `spread_tests.rs`.

## Runs of the checker

At 293fd189, with `fill_all_disks,read_only_start,dead_disk,replace_by_readiness`, on three cores of a machine at a load of 100 to 280.

| Nodes | Seed | Faults | Saved | Rules kept |
|---|---|---|---|---|
| 3, with the disks filled twice | 640311 | 14 | 1,234 | 24 of 24 |
| 18 | 641807 | 44 | 5,747 | 24 of 24 |

**The run on 18 nodes is the third try of that seed.** The first two, at a load over 200, lost their quorum before any fault, so that the checker's own upload was refused and nothing was judged. Starvation is the likely cause, but is not shown. Their nodes also dropped connections for a header that failed its checksum.

## Older suspicions

| Suspicion | Verdict, by reading |
|---|---|
| A quorum that goes back in time, an abandoned cluster, and what a recovery loses | [Reviewed before](recovery-erases-files.md): the arguments hold, and the erasing of files is mended |
| A snapshot in memory has no check | [Mended](unchecked-snapshot.md). A record that was broken when it was written still gives an error, and never a number |
| The record's tests let a deletion be forgotten too early | [Mended](../runs/changed-tests.md): five demand that the file is still known as condemned |
| The status ran ahead of a change of voters | [The fix](../decisions/zones.md#the-status-ran-ahead-of-a-change-of-voters) counts only voters that have the newest change, which removes that cause. Still no test fails without it |
