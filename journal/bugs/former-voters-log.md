# A former voter kept deleted fits

**How it showed.** Found by independent testing of the journal's suspicions. Long after the voters had forgotten a deleted fit, its name was still in a former voter's file.

**Cause.** Nothing touched the log of a node that had lost its vote.

**Fix.** It writes its file anew without the log, once a leader answers it, none sends it entries, and the cluster is 1,024 entries ahead. It keeps its disk's id, its vote, its fences and what it has witnessed. The cost is that `cholla recover` can no longer fall back on so old a log.

**Test.** `a_former_voter_keeps_a_deleted_fit_on_its_disk`, in `tests/bugs`.
