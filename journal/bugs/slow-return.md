# A node with many files is slow to return

**How it showed.** The checker's `nodes_return` broke on seed 779796: at about 2,000 files, a node was twice not ready within 60 s.

**Cause.** Four copies were made or checked at a time, however short. Each waited for the network, for several threads and for three syncs. A busy machine lengthens each of those waits, and they were all in a row.

**Fix.** Up to 32 short files are in hand at once, or still four long ones. Copies that are saved together share the syncs of their folder (`node/src/datasets/names.rs`).

That was not enough. In the next long run a wiped node still got only about 32 files a second: its assignments name 32 at a time, and under load each round through the ledger took a second.
So a node that owes more now asks for up to 1,024 short ones, and works on 192 at once (`keep_working_ahead` in `repair.rs`). Longer assignments would have been simpler, but they are sent again at every change.

**Test.** `hangs/a_node_with_many_files_is_slow_to_return`, and [the long runs](../runs/half-broken-runs.md).

Cost: a disk that hangs can hold 40 threads, not 16.
