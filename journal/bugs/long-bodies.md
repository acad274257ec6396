# Long bodies silenced a node, and took memory that nobody had reserved

**How it showed.** 36 requests of 12 MiB, each with a `gradient` of nested empty lists, got all three nodes counted as lost. One of them took 800 MiB. Found by the audit of 04f2766.

**Cause.** `gradient` was an `untagged` enum, whose reader copies its whole input before it looks at it. That ran on the threads that also send heartbeats, as did all else that a request causes.
A sibling: the error for a misplaced string quotes it, at up to six times its length.

**Fix.** `gradient` has a reader of its own, which stops at the first thing that is not a name. No string in a body may have over 16 KiB. HTTP has its own runtime, with its own pool for slow work, so no request is ever
ahead of a heartbeat in a queue. A long body is parsed, and any evaluation priced, in that pool and in the analyst's turn, so others' requests do not wait for it either.

**Tests.** `tests/bugs/security/refused_requests_get_nodes_evicted.py`, `tests/bugs/memory/one_request_takes_a_node_far_beyond_its_memory.py`, `tests/test_hostile_requests.py`.

Cost: one or two more threads. With them and with TLS, an idle node has about 3 MiB more resident.
