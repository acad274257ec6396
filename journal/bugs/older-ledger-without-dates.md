# Without extended attributes, an older ledger erased a later dataset

**How it showed.** Found by independent testing of [the sorting of folders](files-of-another-history.md). A cluster of one got an older `ledger.redb`, which knew a later dataset's bytes as deleted, lent or another owner's. It erased the only copy.
We found the same with extended attributes, if the older ledger had all the parts of an upload, and lacked only its `finish`.

**Cause.** Only the date of a copy showed that the ledger was old. Such a file system keeps no dates, and a `finish` saves no copy.

**Fix.** A sole voter keeps a *bookmark*: an empty file whose name has the index of the last entry that may have made a dataset last (`ledger/src/disk/bookmark.rs`). It is moved after that entry is synced, and before it is acknowledged.
A log that ends before the bookmark is an old one.

| Other ways | Why not |
|---|---|
| Set aside every undated loan and part at each start | Each restart would keep tables that their owners then delete |
| Compare times of modification | Copying a folder changes them |
| Write the index inside a file | An older folder that is copied over this one would replace it |

**Tests.** `lost-data/without_extended_attributes_an_older_ledger_erases_a_dataset`, on ramfs, and the last trial of `an_older_ledger_erases_a_dataset_that_it_knows_as_deleted_or_lent`.

Cost: a cluster of one renames a file and syncs its folder for each dataset and fit. If `datasets/` alone is moved into an older folder, without its bookmark and without attributes, nothing shows that it is newer.
