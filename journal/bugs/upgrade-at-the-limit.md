# An upgrade fails unfinished work that only just fitted

**How it showed.** On four nodes of 256 MiB, 04f2766 accepted 9,000 sites in all double. After an upgrade the evaluation failed as `too_large`: it needs 546 MiB, and the cluster has 544. With 8,550 sites it was answered.
Found by a tester of operations.

**Cause.** Both releases have 544 MiB for runs there. But the forecast has grown, here by about 1%, since the earlier one [left things out](tiny-tiles.md). A new request of that size is refused too.

**Fix.** We first left this as it was, since such a run would start with less memory than its forecast. But nodes now stop any run that outgrows them. So work that an earlier release accepted is tried in what the cluster has,
if that is at least nine tenths of the new forecast (`node/src/duties.rs`). Here the fullest node then took 190 of its 256 MiB.

**Test.** `memory/an_upgrade_fails_work_that_only_just_fitted.py`, on folders that 04f2766 wrote.

Cost: work that really needs more now ends as `too_large` after a try, and not at once.
