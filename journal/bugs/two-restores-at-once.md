# Two restores into one folder erased each other's datasets

**How it showed.** Found by the independent testing of the operator's tools. The same `cholla restore` was started twice at once. One failed, the other said "Restored", and its cluster lacked datasets. Two `cholla init` with different token files both reported success. 5f7bdd7f has it too.

**Cause.** Only the ledger is made in a draft. The datasets go straight into the data folder, and a restore that fails erases those that it added. Nothing kept a second command out.

**Fix.** `init` and `restore` lock the data folder until they have ended or cleared up, and a second command is refused.

**Test.** `lost-data/two_restores_into_one_folder_erase_each_others_datasets`, in `tests/bugs`.
