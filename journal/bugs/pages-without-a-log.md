# A node that was to become a voter kept deleted fits for good

**How it showed.** Found by the independent testing of operations. A spare node went down while it was being sent the ledger, and the lost voter returned. The results that had reached the spare stayed in its file.

**Cause.** Pages are written before the snapshot. Only a file with a log counted as left behind.

**Fix.** A node without a vote also erases a file that has only pages, once it has had a leader and been sent nothing for three failure timeouts.

**Cost.** A transfer that stands still for that long begins again.

**Test.** `security/a_node_that_was_to_become_a_voter_keeps_deleted_fits_for_good`.
