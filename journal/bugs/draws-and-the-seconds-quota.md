# Draws within the quota of seconds are stopped on a wide gang

**How it showed.** Found by a tester of the runtime. Draws that took 9 s on twelve nodes together failed as `over_quota` under a quota of 11 s. With `nodes: 1` they were saved.

**Cause.** Each member stops a run when it has spent an even share of twice the quota (`node/duties.rs`). But draws are simulated in two long tasks, so two members do most of the work.

**Fix.** A member that has used its share asks the others what they have spent, and stops the run only if the total is over the limit. Otherwise it takes a share of what is left. A larger fixed share would have let any run take many times its quota.

**Test.** `memory/draws_within_the_seconds_quota_are_stopped.py`.
