# Both tries of an upload were charged

**How it showed.** An upload stuck on a node whose disk hung, or whose link stalled. The client repeated it on another node, and was refused for good as `over_quota`, if the file took over half of the free quota.
Found by a tester of the cluster.

**Cause.** An upload is charged as it arrives, and the charge did not know the request's idempotency key.

**Fix.** It does now, also for the new sites that an evaluation lists. If there is no room for both, a later try waits up to 20 s for the earlier one's. That asks every two seconds whether its room is wanted, and then ends as `unavailable`,
wherever it is stuck.

At first every later try took over the charge at once. A tester of that fix found that two senders then ended each other's tries for ever, that a dead try from a paused node ended a sound one, and that 24 tries at once
held 24 times the quota. So a try that has taken over keeps its place, and each is charged until it has ended.

A tester of the core then found that a try which is stuck on a hung disk kept its charge for as long as the disk hung, unless another asked for its room in time. It kept the next upload out, and if it had taken over, its own
repeats too. A client's upload now ends as `unavailable` when its node's disk turns out to hang (`Incoming::called_off`). Until then, 15 s at most, it is charged as any upload under way is.
The same tester found that listed sites were charged 8 MiB ahead, which counted against their own evaluation. They are now charged as they are written.

**Tests.** In `memory/`: `an_upload_on_a_hung_disk_stays_charged.py`, `a_stuck_try_keeps_an_uploads_room.py`, `listed_sites_are_charged_ahead_of_their_evaluation.py`,
`both_tries_of_an_upload_are_charged.py`, `two_senders_end_each_others_uploads.py`, `a_dead_try_ends_a_sound_upload.py` and `one_key_gets_round_the_quota.py`. Also `tries_of_an_upload_make_way_for_each_other`.

Cost: one read of the ledger every two seconds of an upload. Of two tries that run side by side near the quota, one may get a 503, and so does an upload to a node whose disk stalls for 15 s. Format: one more field in a command, and three in the record.
