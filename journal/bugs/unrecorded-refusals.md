# A refusal that was not recorded was given as final

**How it showed.** Found by independent testing of [late copies](late-copies.md). On full disks a POST was refused as `not_found`, and a late copy took effect. The same could happen amid an upgrade.
A try could also take effect just before another's refusal was recorded: with a pause at that moment, in 108 of 150 rounds.

**Cause.** The node passed over every failure to record its refusal, except an outage.

**Fix.** The refusal is given only once it is recorded. Otherwise the answer is `unavailable`, with both reasons. If another try has taken the key meanwhile, the next one gets its answer.
That must not be said for ever of a key that was used long ago, so a POST now looks its key up as it begins.

**Tests.** `on_full_disks_a_refused_request_takes_effect_later` and `a_try_takes_effect_just_before_another_is_refused`, in `tests/bugs`.

Cost: one more read of the ledger for a POST with a key. New evaluations and searches made that read already. Amid an upgrade from format 17 or 18, such requests are `unavailable` until it ends.
