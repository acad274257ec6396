# Beside one slow disk no leader took office

> Opening an office had 2 s for two commits, and began again from the top. It now takes as long as its commits do.

**Found** by the independent testing of storage, and by the review of 5f7bdd7f. One disk of three took 1.1 s a sync, the leader died, and the other two never answered again. A cluster of one with 0.6 s never came back from a restart.

**Cause.** `lead_when_elected` gave `Office::open` two beats. Since `SkipIds` that must hold two commits, and each try logged both again.

**Fix.** There is no deadline: the opening ends when it is done or the node is deposed. What was logged under a vote is not logged again if a later step fails. The members' silence counts from the end of the opening.

**Not mended.** A sync of over 2 s on a disk that the quorum needs still exceeds the time for one of Raft's calls.

**Test.** `hangs/beside_one_slow_disk_no_new_leader_ever_takes_office`.
