# One of two voters cannot move

> Open. A fix was built, gave two leaders, and was taken out.

**Found** by [fresh seeds](moves-amid-a-start.md#one-of-two-voters) of the simulator. Of three nodes, one was down for long enough to lose its seat, and another got a new address. The cluster waited for the old address or a recovery.

**Cause.** A moved folder testifies for its old seat, and [did not vote for it](../decisions/small-clusters.md#options-that-lost), since it may be a copy whose original still votes. Of two voters both must vote, so no leader could give the new address a seat.

**The attempt** (ac9a949b, `ledger/src/survey/proxy.rs`). For one of two voters, Raft's messages went to the moved folder, its *proxy*. The leader then replaced that seat at once.
We held that to be safe even if the folder runs twice, since every quorum of two voters has the other voter. The gate's model and 580 seeds agreed. The independent testing of that change showed otherwise, on real nodes:

| Scene | Outcome |
|---|---|
| A and B are cut off from each other, and each site starts its copy of the other's folder | Both lead and save results. One side's are lost at the heal |
| B is cut off and its copy takes its seat. A then returns on an old disk, while the copy is down | A and B deny what was saved through the copy |
| A is killed amid the change of voters | Both stay down |

In the first two, each node has the disk and hears the words that it would after a harmless move. So no rule can go on after every move and still be safe.

| Other options | Why not |
|---|---|
| Run Raft on the moved node under its old address | It could be elected under an address that nobody answers at, and would need a second Raft to get its new seat |
| Allow a proxy only if the file's inode shows no copy | A cloned block device keeps its inodes, and a folder that is moved by copying would still wait |

**Tests.** `hangs/one_of_two_voters_that_moves_keeps_the_cluster_down` is expected to fail. `lost-data/two_voters_that_each_have_a_copy_of_the_other_both_lead` and `lost-data/a_proxy_that_is_a_copy_lets_one_old_disk_deny_results` guard against another such attempt.
The scene `one_of_two_moves` demands that the cluster works once the address is back.
