# A second recovery, from another survivor, erased last copies

**How it showed.** Found by independent testing of [the dates of copies](recovery-erases-files.md). A holder erased eight files of eight that the second recovery had forgotten, and set none aside.

**Cause.** A folder noted only how many recoveries it had been sorted after. Both histories had one.

**Fix.** The note also has the number that the recovery drew. A folder with an earlier release's note is sorted once more.

**Test.** `lost-data/a_second_recovery_from_another_survivor_erases_last_copies.py`.
