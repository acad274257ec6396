# A stalled log hangs evaluations

**How it showed.** Nobody read one node's standard error, or the leader's log was on its hung disk. Evaluations waited for as long as that lasted, and the status looked healthy. Found by the independent testing of the core under faults.

**Cause.** Each entry was written by the task that made it. That task and its thread blocked, and the runtime's second thread went on sending heartbeats. The tests' nodes had one thread, which hid it.

**Fix.** Entries and panics go through `tracing-appender`'s bounded queue to a thread of their own (`cholla/src/log.rs`).
A task that panicked left a node half alive in the same way. The node's standing tasks now end the process if they panic, and a run's own tasks end that run. No test provokes such a panic.

**Test.** `hangs/one_stalled_log_hangs_evaluations_for_ever` and `hangs/a_leaders_hung_disk_with_its_log_on_it_stops_all_work`.

Cost: one thread. Entries beyond 4,096 are dropped during a stall, and a node that is killed can lose its last ones.
