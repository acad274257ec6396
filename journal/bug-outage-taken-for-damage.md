# An outage is reported as faulty memory

**How it showed.** Found by a tester of the runtime, at 82,000 sites. The two nodes that kept the ordered dataset were paused for 55 s. The evaluation was tried again, because "numbers had changed in a node's memory". Its answer was right, but its last digits differed.

**Cause.** A task that cannot fetch a part of the dataset ends as one whose numbers are damaged (`graph/classes.rs`).

**Fix.** The keepers went with [ordering by the gang](distributed-ordering.md). A member now waits for a record as long as the cluster has no leader (`node/src/datasets/members.rs`).
One that no member can reach for a minute, though the ledger keeps it, would still be reported as damage. We have not seen that.

**Test.** `hangs/an_outage_is_taken_for_faulty_memory.py`. Its pause had to meet one read: it showed the bug in three runs of five, and then in none of ten. The log line that it waited for is gone.
It now pauses two nodes of three for 70 s, when the first tasks have run. Five runs, at 0 to 50% of the way, ended with no retry.
