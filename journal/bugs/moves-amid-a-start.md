# A voter that moved amid a start kept the cluster down

> Fresh seeds of the simulator found three ways for one new address to stop three voters for good. Nothing was lost.

**How it showed.** Every node waited for the voter's old address, though its folder was running at the new one. The manual says that three voters go on by themselves.

| Seed, at a30d9597 | Cause | Fix |
|---|---|---|
| 4005949 | The old address was silent but not yet counted as lost. To spread the voters, the leader gave a sound one's seat to the new address. So one folder stood for two of three seats. After the next restart the gate needed all three disks, and a folder speaks for only one seat | A newcomer joins three voters only once all three have taken a fresh entry. A lost voter no longer keeps its seat beside a newcomer, so that this delays no hand-over |
| 4012121 | The voter had the longest log, and moved just after the others had passed the gate with that as their floor. Only the gate copies a moved folder's entries, and Raft was running by then | A voter that awaits a log which only a vacant seat has stops Raft, and goes back to the gate |
| 5000649 | The moved node erased its log as a former voter's, and its old address with it, while that address still had a seat | It keeps its log until that seat is gone |

**Options that were not built.**

- *Let a folder speak for both its seats.* If it were an old copy, the gate would count one stale disk as two sound ones.
- *Have the leader recognize the folder.* It is told of a former address only while there is no leader.
- *Lower the floor without the moved log.* That may be the only copy of a result, if another disk is old.

**Cost.** A change to three voters that keeps a silent one waits for up to a failure timeout, and is then chosen again.

**Tests.** The scene `move_amid_a_start`. Of its 20 seeds in CI, 2 fail without the first fix, 5 without the second and 9 without the third. It took the place of one of the four scenes of random faults.

## One of two voters

Seeds 4005342, 4011622, 4016801 and 4017563 moved a voter after the third node had been away for long enough to lose its seat. One of two voters [cannot move](../decisions/small-clusters.md#where-waiting-is-the-only-safe-answer), so the simulator demanded what the design rules out.

It still makes that move, and still waits its 120 s. Only if the latest log then has the old address among two voters does the node get that address back. The cluster must then work, and deny nothing. No seed that passed takes another course by this.
Only the scenes of random faults and of such a move have this exception, as [a review](../runs/review-of-moves-and-lengths.md#the-simulators-exception) asked.

[An attempt to let such a voter move](one-of-two-voters-moves.md) lost saved results, so the exception stays.

## One folder counted twice

Seed 6018800 failed at ed0e8cf2, and the independent testing of storage traced it. Four nodes ran, and a voter's folder came back at a new address before the old one was evicted. The leader counted five nodes, and gave both addresses a vote.
If all stopped amid that change, the gate needed the old address, for which the folder no longer spoke.

A change from three voters to five now waits, as one among three does, until every voter of the new set has taken a fresh entry. To count by the disks' ids was the other option. It fails once the old address has been evicted, and it would deny a vote to a copied folder.

The scene `moved_voter_counts_twice` stops all nodes just as the moved one hears of its vote. It failed in 5 of 20 seeds even with that fix: the folder stopped speaking for its old seat, though the log still ended with both sets.
It now speaks for that seat until the two addresses share a set, or the old one has none. A review found that this let an old clone of one voter's folder count twice, at another voter's address: its log lacks the set that has both. So the gate also checks that by the newest log. Only a unit test in `survey/mod.rs` shows it.
The moved node must also take note of its own announcement, or it waits at the gate for its own disk: 13 of 100 seeds failed without that.

**Tests.** That scene, and `hangs/a_moved_voter_counts_twice_and_a_stop_then_keeps_the_cluster_down`.
