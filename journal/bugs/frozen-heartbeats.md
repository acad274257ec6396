# Sound nodes were evicted, because heartbeats waited for arithmetic

**How it showed.** A map with 100 covariates, or the verdict on a gradient, froze a node for 4 to 28 s. The leader evicted it, and the work failed as `nodes_lost`.
Found by the audit of 04f2766.

**Cause.** The threads that serve sockets also send the heartbeats. They took the lock of the executor's board for each parcel, each tick and each question about progress.
Under that lock, every batch of a map judged the check's sums afresh while it was planned, and the verdict was worked out. A panic in the verdict ended the process.

**Fix.** Those threads now only leave things in a bounded inbox. A thread of the executor's own, the *clerk*, takes the lock for them, and decodes and encodes tiles. So however long a plan
takes, heartbeats and acknowledgements go on. The verdict is worked out by the worker that made the last tile, outside the lock, and a panic there ends only that run.
A map judges its sums once. The clerk takes parcels and questions about progress in the order in which they came: when questions went first, enough of them starved a run, which then looked stuck.

**Tests.** `a_gradients_verdict_evicts_sound_nodes` and `a_map_with_many_covariates_evicts_sound_nodes` in `tests/bugs/hangs`. The first
times the node's silence, since its verdict is too quick for an eviction on some machines. In the executor, for any length of time,
`the_sockets_wait_for_neither_a_plan_nor_an_output`, `a_run_ends_however_much_it_is_looked_at` and `a_panic_in_the_output_ends_only_its_run`.

Cost: one more thread on each node, through which every parcel passes.
