# A call that had been answered was obeyed again, late

**How it showed.** A node whose link to the leader was cut went through a voter, which was paused for a few seconds. `DELETE /v1/fits/1` was refused as a `conflict`, the fit's work ended,
the voter woke, and the fit was gone with its saved results. In the same way an upload that had ended was charged again, and never refunded. Once, with a pause and no cut, a node woke and carried out
a deletion that the Python client had given up there, and had seen refused elsewhere. Found by a tester of the core.

**Cause.** A node repeats a call by other ways until it is answered, and the first copy may arrive at any later time. The record knew a copy only by its key, and only if the order had succeeded.
A member's own commands had no key. Applying one twice was harmless only if nothing came between.

**Fix.** Every write has a [ticket](../../crates/record/src/state/tickets.rs): its sender, its number, and the oldest number that the sender still waits for. The record keeps what each call came to until its sender has
moved on. A copy gets the same outcome, or is turned away. So is a call that its sender gave up, once a later one has arrived. A `Join` has one ticket for each incarnation. No clock is involved, and
entries of earlier releases have no ticket and replay as they did.

A client's try on another node is another call, and only its idempotency key connects the two. So a deletion of a fit or a dataset that is refused as at work or unknown now stays refused under its key.
`DELETE /v1/datasets/ID` used to ignore the key, and the OpenAPI document listed it for no deletion.

Other refusals at first left the key unused, since a user may well send a request again with it once a quota is raised. But a late try looks just like that, and so opened a fit after a later try was refused.
From format 19, every refusal whose reason can pass uses up its key: `over_quota`, `too_large`, `not_found` and a revoked name. The record notes its own in the step that refuses.
A node that refuses by itself, as it does an upload before its body, has the record note that before it answers (`node/src/http/refusals.rs`). [If that fails, it is not final](unrecorded-refusals.md).
The refusal of a node's `leave` because too few would stay is not noted, since that is meant to be sent again.

**Tests.** `state::tests::late`, `lost-data/a_late_try_opens_a_fit_that_was_refused.py`, `test_a_refusal_whose_reason_has_gone_lasts_under_its_key`, `test_a_deletion_that_was_refused_is_not_carried_out_by_a_late_try`, `lost-data/a_refused_deletion_is_obeyed_late.py` and `memory/a_late_charge_is_never_refunded.py`.

Cost: about 60 bytes more in the log for each write, in format 13. The record remembers the 4,096 senders that wrote last, two for each start of a node, and usually one outcome of each. Each such refusal costs a read and a write, and what
was refused must be sent again with a new key, as the command line, Python and R do anyway.
