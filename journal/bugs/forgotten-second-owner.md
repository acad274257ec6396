# After a recovery, one owner's deletion erased another's forgotten dataset

**How it showed.** Found by review, and then reproduced. Two owners uploaded the same table, and a recovery forgot the second. When the first deleted theirs, no copy was left, though the manual says that the files of forgotten datasets are set aside.

**Cause.** The [sorting](files-of-another-history.md) read the dates only of the files that the record did not want.

**Fix.** After a recovery it reads every date, and gives a second name to each file that was saved after the end of the kept log. A file without a date gets one too, unless the folder is new or has just been upgraded.
That date must last until the sorting. So a repair no longer replaces a date of another history, reading a file no longer dates it anew, and a node that runs through a recovery sorts at once.

**Test.** `lost-data/after_a_recovery_one_owners_deletion_erases_anothers_forgotten_dataset`. Its control shows that a file with one owner is still erased everywhere.

Cost: without extended attributes, a recovery links every file into `datasets.superseded/`. So does a second recovery with the files that were saved since the first. If `datasets/` has a disk of its own, they are copied.

## What that left

Independent testing broke this fix both ways.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| A folder that had lost its attributes still lost the file, in 4 trials of 12 | A repair dated the copy before the sorting | A repair or a reading leaves an undated copy so | its case went [with the dates](../decisions/erase-only-what-was-deleted.md) |
| After a recovery, datasets from before a growth or a restore outlasted their deletion | They had another cluster's dates, or none | Once a folder is sorted, such files get the present date | `a_recovery_of_a_grown_or_restored_cluster_keeps_deleted_datasets` |
