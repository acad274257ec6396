# A node passed its cgroup's limit before it stopped an evaluation

**How it showed.** With `--memory 4GiB` under a limit of 512 MiB, a node now and then reached 586 MiB. A kernel would have killed it. Found by the audit of 04f2766.

**The cause.** Only the ceiling knew of the real limit. Admission and the receive budget went by `--memory`, so the engine could pull 512 MiB of tiles
on such a node. And it went on pulling at the ceiling, while a worker computed and after the attempt had been stopped.

**The fix.** A `--memory` beyond the real limit counts as the default, and the whole budget follows from that (`node/host.rs`). An engine whose node is above
its ceiling, or whose attempt has been stopped, is *frugal*: it keeps no copy for later, and pulls one only when it has nothing else to do.
The executor looks at the memory as parcels arrive.

**Tests.** `tests/test_memory.py`, `tests/bugs/memory/a_node_passes_its_cgroup_limit_before_it_stops_an_evaluation.py`, and `likelihood/tests/ceiling.rs` for frugal engines under faults.

Cost: a node with an overstated `--memory` refuses by the forecast what it used to try. A gang's member reads its resident size up to 500 times a second.
