# `cholla up --nodes 2` did not come back after a folder was lost

**How it showed.** Found by testing the journal's suspicions. The manual promised that the same command brings the cluster back, and it waited.

**Cause.** Nothing said whether the remaining folder was an old copy.

**Fix.** The leader syncs its last entry to a receipt beside the two folders before it answers, and a log that reaches the receipt is trusted ([why that is safe](../decisions/small-clusters.md)).

**Tests.** `lost-data/cholla_up_does_not_bring_back_two_nodes_that_lost_a_folder.py`, and the ledger's `small.rs`.
