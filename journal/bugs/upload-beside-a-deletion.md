# A file that came again while it was being deleted was refused

**How it showed.** Independent testing once got `unavailable`, with no fault, for a second request with the same many listed sites. Two clients that repeat such requests got it in 9 of 80, and in 17 of 80 uploads of one table on loan.

**Cause.** Many listed sites are stored as a dataset, which goes with its evaluation. If that happened while the next request's copies were being made, the file's era ended, and the ledger rightly did not count them.

**Fix.** The node that has received a file keeps it until it is recorded. If its era has ended, the node makes the copies again and repeats its order (`Copies::record`, in `node/src/datasets/upload.rs`). Uploads, parts, listed sites and results all go that way.

The record could instead put off condemning a file that is being copied. That is shorter, but a new rule of the record needs a new format.

**Test.** `hangs/a_file_that_comes_again_as_it_is_deleted_is_refused`.

Cost: another round of copies in that case. A file that is deleted 16 times under one request is still refused.
