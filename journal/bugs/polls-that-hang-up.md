# Long polls that hang up took a small leader past its memory

**Found** by the independent testing of the gate. 5f7bdd7f has it too.

**How it showed.** One analyst sent `GET /v1/fits/ID?wait=300` and hung up, thousands of times a second, through two nodes. A leader of 128 MiB reached 152 to 170 MiB.
One of 2 GiB grew by 140 MiB, and another analyst was not stalled.

**Cause,** by reading. A hang-up frees the poll's place among the waiting requests, but the leader does not hear of it, and holds the call for its slice of a second.
Only the 4,096 calls of each node's link bound those, at about 30 kB each.

**Fix.** A poll that is dropped before its end keeps its place for one more slice (`App::long_poll`). In three alternating runs the leader had 233 to 253 MiB before, and 69 to 71 after.

**Test.** `tests/bugs/memory/polls_that_hang_up_take_the_leader_beyond_its_memory.py`. It shows the bug only where its senders get enough of the processor.
