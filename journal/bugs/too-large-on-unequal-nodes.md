# On unequal nodes, `too_large` names less than the cluster has

**How it showed.** Found by a tester of the runtime. Four nodes of 200 MiB and two of 600 refused an evaluation that "needs 773 MiB of memory and the cluster has 814 MiB".

**Cause.** A gang divides its work evenly, so its smallest member sets what each can hold. The refusal is right, but its message adds up all the memories (`admission/roster.rs`).

**Fix.** Both sizes are those of the gang that can use the most memory, which is its width times its smallest member's. No gang holds the work, so the need is the larger.
On equal nodes nothing changes. The leader logs the sizes with its decision, so an older log replays as it did.

**Test.** `memory/too_large_names_less_than_the_cluster_has.py`.
