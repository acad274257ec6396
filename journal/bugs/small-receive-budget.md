# A small receive budget refused what one node computes

**How it showed.** With `--receive-budget 8MiB`, an evaluation of 30,000 sites was refused for good as `too_large`. With `nodes: 1` it was saved. Found by the audit of 04f2766.

**Cause.** Only a member that has built the graph knows how much one task must receive. If its budget was less, it refused the evaluation, although the request had not asked for a gang.

**Fix.** The next attempt asks for one node, which receives nothing. It is refused only if it gets a gang again: because the request names its size, or because no node has the memory alone.

**Test.** `tests/bugs/hangs/a_small_receive_budget_refuses_what_one_node_computes.py`.

Cost: such an evaluation takes up to two more attempts, which end before they compute, and then has one node.
