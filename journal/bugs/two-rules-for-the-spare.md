# The node and admission disagreed about the spare

**How it showed.** A fit on stations was opened on one node of 1 GiB. After two nodes of 256 MiB had joined, its evaluations were refused as `too_large`. The same size without repeated sites was saved.
Found by a tester of the cluster.

**Cause.** Work that would be refused has its stations counted first, and is then judged as new work. The node made both judgements by a rule of its own, which did not know of the [fits that keep no spare](false-spare.md).

**Fix.** The node has no such rule. It asks the ledger what admission would say (`Ledger::refusal`), and that calls `Roster::refusal`, as admission does.

**Test.** `memory/smaller_nodes_that_join_make_a_fit_on_stations_too_large.py`.

Cost: one more kind of query between nodes, which takes the place of another in these two steps.
