# A dying node was taken for a silent one

**How it showed.** Found by our own tests, once. A map was saved after a node had been killed, and reported no lost node.

**Cause.** The leader's probe came as the process was ending, and was reset. Only a refused connection counts as a death, and the map ended before the eviction.

**Fix.** A probe that is reset is made once more.

**Test.** `test_a_node_lost_while_mapping_changes_nothing`, which meets that moment only by chance.
