# A survivor that had just got a snapshot did not object to a recovery

**How it showed.** Found by the independent testing of storage. A node stopped within one sync of receiving a snapshot, the voters were lost, and an older survivor was recovered.
The node set its log aside and joined, and a saved result was `not_found`.

**Cause.** `would_lose_results` counted the log's entries and `purged`. A received snapshot is synced one transaction before `purged`.

**Fix.** The snapshot's last entry counts too, unless the log has that entry and so can say more exactly. It costs nothing.

**Tests.** `lost-data/a_survivor_that_has_just_got_a_snapshot_does_not_object_to_a_recovery`, and `a_snapshot_counts_before_the_log_is_purged` in `ledger/src/recovery/tests.rs`.
