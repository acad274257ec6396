# Both tries of an upload were charged

**How it showed.** An upload stuck on a node whose disk hung, or whose link stalled. The client repeated it on another node, and was refused for good as `over_quota`, if the file took over half of the free quota.
Found by a tester of the cluster.

**Cause.** An upload is charged as it arrives, and the charge did not know the request's idempotency key.

**Fix.** It does now, also for the new sites that an evaluation lists. A later try takes over the charge. The earlier one asks every two seconds whether that has happened, and then ends as `unavailable`,
wherever it is stuck. So a key is no way round the quota.

**Tests.** `memory/both_tries_of_an_upload_are_charged.py` and `only_the_latest_try_of_an_upload_is_charged`.

Cost: one read of the ledger every two seconds of an upload. Of two tries that run side by side, the earlier may get a 503. Format: one more field in a command, and two in the record.
