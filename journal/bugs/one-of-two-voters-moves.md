# One of two voters could not move

**Found** by [fresh seeds](moves-amid-a-start.md#one-of-two-voters) of the simulator. Of three nodes, one was down for long enough to lose its seat, and another got a new address. The cluster waited for the old address or a recovery.

**Cause.** A moved folder testifies for its old seat, and [did not vote for it](../decisions/small-clusters.md#options-that-lost), since it may be a copy whose original still votes. Of two voters both must vote, so no leader could give the new address a seat.

**Fix.** For one of two voters, Raft's messages go to the moved folder (`ledger/src/survey/proxy.rs`). The leader then replaces that seat at once, and never puts both addresses in one set.

That is safe even if the folder runs twice. Every quorum of two voters has the other voter, which gives each promise once. Amid a change the seat may also be one of three, so the proxy's promise counts only if all other voters of those sets have given the same.
It rests on [every change having a joint entry](a-third-seat-without-a-joint-entry.md). If the moved log is the longer, the other voter goes back to the gate and copies its tail.

| Option | Why not |
|---|---|
| Run Raft on the moved node under its old address | It could be elected under an address that nobody answers at, and would need a second Raft to get its new seat |
| Let any moved folder vote | Among three, the original and the copy could each make a majority with another voter |
| Allow it only if the file's inode shows no copy | A cloned block device keeps its inodes, and a folder that is moved by copying would still wait |

The gate counts the proxy's disk as one of the two. Its model now demands that, and still finds no denied result.

**Cost.** None while no voter has moved. Both of two voters at new addresses still need a recovery.

**Tests.** `hangs/one_of_two_voters_that_moves_keeps_the_cluster_down`, and the scene `one_of_two_moves`: 17 of CI's 20 seeds fail without the proxy. The simulator's exception for such a move is gone.
