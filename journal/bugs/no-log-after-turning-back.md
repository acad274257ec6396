# A voter that had turned back could not be recovered

**How it showed.** Found by independent testing of [the fix for lagging voters](lagging-voter-follows-a-refused-recovery.md). A voter set its log aside for a recovery, and turned back when that was refused.
After the other disks were lost, `cholla recover` said that its folder held no log.

**Cause.** The command took back only a log of an earlier lineage than the folder's. After turning back, the two are the same.

**Fix.** It takes that log back too (`ledger/src/disk/aside.rs`).

**Test.** `lost-data/a_voter_that_turned_back_cannot_be_recovered`.

Cost: none.
