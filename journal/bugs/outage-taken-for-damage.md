# An outage is reported as faulty memory

**How it showed.** Found by a tester of the runtime, at 82,000 sites. The two nodes that kept the ordered dataset were paused for 55 s. The evaluation was tried again, because "numbers had changed in a node's memory". Its answer was right, but its last digits differed.

**Cause.** A task that cannot fetch a part of the dataset ends as one whose numbers are damaged (`graph/classes.rs`).

**Fix.** The keepers went with [ordering by the gang](../decisions/distributed-ordering.md). A member now waits for a record as long as the cluster has no leader (`node/src/datasets/members.rs`).
That left a race, by which the test failed in CI now and then. A member that was paused with a request under way woke to find it timed out. It counted its own 70 s as the other's silence, and gave up before it asked whether the cluster had a leader.

A member now never gives up on another by itself. It [complains to the leader](cut-in-a-gang-of-two.md), after a silence that it counts in its own ticks. And `Unreadable` says which of three things happened.
Only a failed checksum is damage. A part that cannot be had makes a retry as `stuck`, with the same probes. A node that has left the gang reports nothing.

**Test.** `hangs/an_outage_is_taken_for_faulty_memory.py`. Its pause had to meet one read: it showed the bug in three runs of five, and then in none of ten. The log line that it waited for is gone.
It now pauses two nodes of three for 70 s, when the first tasks have run. Five runs, at 0 to 50% of the way, ended with no retry.
`hangs/a_paused_member_blames_memory_for_its_own_pause.py` pauses the two in turn, so that a request is under way. On 555d46dc it blamed memory in both of two runs.
On f8a83122, with [one later fix](each-fit-goes-through-all.md), the first case passed twenty times in a row, beside builds and other tests.
