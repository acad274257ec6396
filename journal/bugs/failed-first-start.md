# A failed first start made a new folder pass for a kept one

**How it showed.** Found by independent testing of [the mark of a new folder](ready-after-an-hour.md). A replacement's first start failed, because its port was taken.
Its disk was too full for a file's second copy, and yet it was ready after an hour. A rollout would then have wiped the only copy.

**Cause.** A folder is new if it has no ledger's file. That file was made early in the start, and the mark only at its end.

**Fix.** The mark is made and synced before the ledger's file, and without it that file is not made (`ledger/src/disk/folder.rs`). So no step of a start can leave the file without the mark.
That also holds for a node that began on a read-only disk, and makes its file later.

**Test.** `lost-data/a_replacement_whose_first_start_failed_is_ready_without_a_second_copy`.

Cost: one more sync at a first start.
