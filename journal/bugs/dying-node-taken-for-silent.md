# A dying node was taken for a silent one

**How it showed.** Found by our own tests, once. A map was saved after a node had been killed, and reported no lost node.

**Cause.** The leader's probe came as the process was ending, and was reset. Only a refused connection counts as a death, and the map ended before the eviction.

**Fix.** A probe whose connection is reset or ended is made once more.

**Test.** `a_process_that_dies_while_it_is_probed_is_found_dead_and_not_silent`, in `ledger`.
