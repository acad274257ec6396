# On unequal nodes, `too_large` names less than the cluster has (open)

**How it showed.** Found by a tester of the runtime. Four nodes of 200 MiB and two of 600 refused an evaluation that "needs 773 MiB of memory and the cluster has 814 MiB".

**Cause.** A gang divides its work evenly, so its smallest member sets what each can hold. The refusal is right, but its message adds up all the memories (`admission/roster.rs`).

**Not fixed.** No fix was tried. The sizes are saved in the ledger, and there was no time to test a change there.

**Test.** `memory/too_large_names_less_than_the_cluster_has.py`, expected to fail.
