# Small evaluations starved a large one

**How it showed.** Four streams of one analyst's small evaluations kept another's large one queued for as long as they lasted. Found by the audit of 04f2766.

**Cause.** A small run was admitted to a node's small lane while the node's memory was kept for the large one. Once it ran it counted against that memory, so the large one never found all its nodes free at once.
And each further analyst had a whole lane.

**Fix.** Small runs of others that began after an evaluation began to wait do not count against it, as far as the lane holds them. While memory is kept for it, they share that one lane (`admission/gang.rs`).

**Tests.** `small_runs_that_pass_a_large_evaluation_keep_to_the_lane_and_are_not_in_its_way`, and `tests/bugs/memory/small_evaluations_*`.

Cost: while an analyst's large evaluation is the next to get memory, their own small ones cannot use the lane. Quick ones still pass it while it could not start anyway.
