# A node that was cut off from a dataset's holders refused its evaluations

**How it showed.** One node of five could reach only the one other that had no copy. It stayed a member, and each evaluation that it was given alone was refused as `unavailable`, also when it was submitted again.
Found by a tester of the core.

**Cause.** Tiles and calls to the ledger go through a third node, but files do not. Nothing told the leader.

**Fix.** A node calls itself sick if a try to get a file meets silence and fails, and began two failure timeouts or more after the first. A holder that had died would have been evicted by then. The leader gives a sick node's
runs and fits to others. A run is not refused until one more try has failed. To relay files would also have mended cut links, but not a node that drops large packets.

**Test.** `tests/bugs/hangs/a_node_cut_off_from_the_holders_refuses_evaluations.py`. It needs root.

Cost: such an evaluation is late by two tries, and loses that node as if it had failed. The node is shunned for a minute, and can then hold up another. Work that only it can do is still refused, a try or two later than before.
