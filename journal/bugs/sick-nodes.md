# A sick node was never counted as lost

**How it showed.** One hung disk held every gang that had its node, and any fit that it drove. One full disk left an evaluation at 0% for ever, or had it refused because "no copy can be reached".
An evaluation went to the same crashing node 15 times of 15, beside three idle ones. Found by the audit of 04f2766.

**Cause.** A node left a gang only by falling silent, and admission knew nothing of what had gone wrong before. A dataset that a full disk kept in memory also held a reservation, behind which its own run waited.

**Fix.** A node says in its heartbeats that it is *sick* (`cholla/src/node/datasets/ailments.rs`):

- while one short read or write of a dataset's file has gone unanswered for 15 s;
- for a minute after a run has failed there because a file had room neither on the disk nor in memory. A run no longer waits behind such files.

The leader takes a member that falls sick out of its gangs, which are repaired or start again. That is not counted as a loss. Its fits go to other drivers. Admission keeps an evaluation off sick nodes, and off a node that it has
lost, if the other nodes have the memory for it. This also narrows a gang whose size the request names.

A node whose disk hangs treats it as full: it fetches datasets from others, into memory. So it can still drive a fit, or serve a gang that needs it. If it lacks the memory for that too, the evaluation is refused as
`unavailable`, with the node's name and the true reason.

An evaluation that needs the memory of a node that keeps dying is [refused in the end](endless-restarts.md).

**Tests.** In `tests/bugs/hangs`: the three cases `one_hung_disk_*`, the three `one_full_disk_*`, and `one_restarting_node_takes_an_evaluation_again_and_again`. In Rust:
`a_gang_keeps_off_a_node_that_is_sick_or_that_it_has_lost_unless_it_needs_its_memory` and `a_node_is_sick_while_one_call_hangs_and_for_a_while_after_a_shortage`.

Cost: a heartbeat has one more field, and the ledger a new command, `HandOver`. A sick node leaves all its gangs, even those that did not need its disk. An evaluation that starts again has one node fewer, although the lost one is back.
