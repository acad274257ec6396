# Variances outlasted a dataset whose file another owner had

**How it showed.** Found by independent testing of the promises. They stayed after the deletion, so their reuse also told the owner that someone else had that file.

**Cause.** They went by the file's hash, and such a deletion ordered no sweep.

**Fix.** They go by the dataset's id, and every deletion orders a sweep. That costs a read of the ledger for each dataset whose variances a node has, at most 256.
Those that the last release kept for a dataset are erased, and made again when they are needed.

**Test.** `security/variances_outlast_a_dataset_whose_file_another_owner_has`, in `tests/bugs`.
