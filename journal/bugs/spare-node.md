# One lost node gave a final refusal

**How it showed.** A reboot of 35 s ended an evaluation as `too_large`, which is not retryable. A fit took that for a wall in its parameters, and ended unconverged. A restore did the same unless all its nodes started at once.
The other way round, a node that kept restarting held an impossible evaluation in the queue for ever. Under a quota of `seconds`, the heir of a lost node was stopped as `over_quota`.
And `cholla plan` said that work fitted three nodes which then refused it. Found by the audit of 04f2766.

**Cause.** Admission judged by the members of the moment, and gave all their memory away. After any loss it held back every refusal for 16 s, which was too short for a reboot and had no end in a loop of them.
The limit on a node's time did not allow for a repair. The plan had a formula of its own.

**Fix.** The ledger remembers each member that has gone, until another takes its place (`state/absences.rs`). One function judges by them all (`admission/roster.rs`):

| The evaluation | What follows |
|---|---|
| is new, and three members or more could not hold it without their largest | `too_large` at once, with both sizes |
| could not be held even with the absent members | likewise |
| needs absent members: two have gone, or it has outgrown its forecast | it waits until ten minutes after they went, or after a restore began, and is then `unavailable` |

A fit counts the members that were there, or awaited, when it was created, so no later point of it becomes a wall. Fits that are created over ten minutes after a loss keep a new spare.
A member that leaves is awaited like one that is lost, because a reboot begins with SIGTERM. An evaluation that outgrows its forecast may use the spare, and so may the later ones of its fit that learn from it.
Its retries ask first for what the present members have, and only then for what needs the absent ones.
The ten minutes begin afresh after an outage. A fit that began on one or two nodes keeps what those could hold, whatever joins later ([why](../runs/second-reading.md)).

A repaired run may take three times as long on a node before its quota stops it. `cholla plan` prices an attempt with the node's function, and asks admission's whether it fits.

**Tests.** `tests/test_admission.py`. In `tests/bugs`: `a_restore_fails_*`, `one_reboot*`, `one_restarting_node_keeps_*`, `one_lost_node_gets_*` and `plan_says_*`.
In Rust: `three_nodes_or_more_accept_only_*`, `a_fit_goes_on_however_long_*`, `work_that_needs_an_absent_member_*`, `an_heir_has_time_*` and `a_restored_record_awaits_*`.

Cost: a cluster of three nodes or more accepts what one of a node fewer did. Where one node is much larger than the others, that is most of its memory. The spare is not idle: gangs use every node.
These are the most sites that `cholla plan` allows on nodes of 3.5 GiB, without a spare and with one. 800,000 sites with a gradient need six such nodes, where they needed five.

| Nodes | With a gradient | In all double |
|---|---|---|
| 3 | 540,000 → 360,000 | 40,000 → 32,000 |
| 4 | 720,000 → 540,000 | 46,000 → 40,000 |
| 8 | 1,507,000 → 1,310,000 | 68,000 → 63,000 |
| 28 | 5,646,000 → 5,505,000 | 133,000 → 131,000 |

After a cluster has been shrunk on purpose, work that only its former size could hold waits for up to ten minutes, and older fits get `unavailable` for it in place of `too_large`. The ledger has a new decision, a new query and three new failures.
