# A run that was stuck might never be found so

**Found** by the independent review and the independent testing of faults, from reading. Only the third was then shown on real nodes.

| What | Cause | Fix |
|---|---|---|
| On a wide gang | The first member asked the others one by one, and gave up after 7.5 s | It asks 128 at a time. Each must have been still for 7.5 s before the first was asked, so the asking may take any time |
| Across a cut link | Those questions took no relay. Nor did those about a run's headway and its seconds | They go round a cut, as tiles do |
| A worker that stopped within a task held its gang up for good | It is not idle, and the watchdog saw only the threads that prepare or save | Each task is a job of the watchdog. It hangs after 25 s in which neither it nor any lasting job or task has run |
| Acknowledgements that take over two seconds | A stuck run keeps asking again, and those questions counted as a backlog | Notes count only after 6 s on their way. Tiles still do after 2 |
| A verdict that the leader turned down for the moment, as on full disks, was dropped | The member that has the verdict never counts as still | It is offered again while the run lasts. Any lasting error refuses the evaluation |
| The opposite: a false alarm on a node that waits for a member which waits for a silent one | Only a node's own unanswered questions excused its threads | "Not yet" says how long ago the member met a silence. The age keeps two members from excusing each other for ever |

**What is left.** A thread that spins is stopped only by the quota of `seconds`. A worker that stops between two tasks, or holds the executor's lock, is not seen.

**Cost.** Each stint of a worker takes two allocations, three short locks and one more reading of its clock.

**Tests.** `hangs/a_worker_that_stands_still_holds_up_its_gang`, and the unit tests of `node/src/inquiries.rs`, `node/src/watchdog.rs` and `executor/src/traffic.rs`. The second and the last two rows have none.
