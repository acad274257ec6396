# A snapshot that changed in memory could spread to other voters

**How it showed.** From a review of the journal's suspicions; never seen on a running cluster.

**Cause.** A voter keeps its encoded snapshot in memory for followers, perhaps for days. Only the records within it had seals.

**Fix.** It has a checksum, which is compared before it is sent. A voter that finds it changed reads its disk again.

**Test.** `a_snapshot_that_has_changed_in_memory_is_not_handed_on`, in `ledger/src/disk/machine.rs`.
