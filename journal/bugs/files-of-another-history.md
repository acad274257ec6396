# A ledger erased files that it had never deleted

**How it showed.** Found by independent testing of the operator's tools. The only copies of datasets were erased when a cluster of one started without `ledger.redb`, and after a restore into a folder that had datasets.
So they were after a recovery whose log knew them only as a loan, or as parts of an upload. We found the same under an old copy of a sole ledger, and on a node that joined another cluster with only its ledger removed.
And if `datasets/` had a disk of its own, setting aside failed for ever, which kept later deletions from erasing.

**Cause.** "The record does not want it" was taken for "it was deleted". Only a recovery put that in doubt, and only for what was unwanted at the first sweep.

**Fix.** One rule, in `node/src/datasets/superseded.rs`. A folder notes the history in which it was last sorted, which now includes the cluster, as does each copy's date.
In any other history it sets aside each unwanted copy that this history cannot show to be its own. A cluster of one looks at every start, since nothing tells it that its ledger is old.
A recovery lists the files that it holds only in passing, and those get their second name at once. That is a copy where a link cannot be made.
A node without a key refuses datasets that have no ledger, as it does a damaged ledger.

Independent testing of that fix gave a cluster of one an old ledger that knew a later dataset's bytes as deleted, as a loan or as a part (`an_older_ledger_erases_a_dataset_*`).
A copy that is dated after the end of the log now shows at the start that the ledger is old, and every file gets its second name. Without extended attributes there are no dates, which took [a further fix](older-ledger-without-dates.md).

A restore still takes a folder that has datasets: one that was cut short leaves such a folder, and must be repeatable.

**Tests.** In `tests/bugs`: `a_cluster_of_one_that_lacks_its_ledger_*`, `a_restore_into_a_folder_with_datasets_*`, `a_recovery_erases_a_forgotten_dataset_*`, `a_ledger_erases_files_that_it_has_never_known` and `after_a_recovery_datasets_on_a_disk_of_their_own_*`.

Cost: a recovery also keeps loans and parts that never became datasets. A node that missed a deletion, and returns upgraded after the record has forgotten it, sets that copy aside.
