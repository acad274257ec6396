# What the fixes for rival recoveries and new folders left

Found by independent testing of those fixes, at 8936046c. All are open, and no fix has been tried.

| How it shows | Cause | Case |
|---|---|---|
| Without extended attributes, a cluster of one that is given an older ledger erases a later dataset's only copy, if that ledger knows its bytes as deleted or lent | The file has no date | none yet; seen twice |
| A replacement with a full disk, whose first start failed, is ready after an hour while a file has one copy | The failed start made the ledger's file, but not the mark of a new folder (`ledger/src/disk/folder.rs`, `node/src/datasets/repairs.rs`) | `a_replacement_whose_first_start_failed_is_ready_without_a_second_copy` |
