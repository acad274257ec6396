# Nodes, too, counted total time and not silence

**How it showed.** At 1.5 Mbit/s between nodes, a dataset of 1.1 MB could not be uploaded. An evaluation failed with "no copy of the dataset can be reached", while all nodes were up.
Found by [an attack on the fixes](../runs/attack-on-access.md).

**Cause.** A chunk of 1 MiB had 5 s in all, and shared its link with those for other nodes. A chunk that failed, or a connection that was replaced, began the file again. An upload gave each copy a fixed time,
and answered slowness by starting more copies on the same link.

**Fix.** A call for a piece of a file (`Endpoint::fetch`) goes on while replies keep arriving, and is sent again if its connection is lost. An upload waits while its chunks are being asked for.

**Tests.** `tests/bugs/hangs/a_slow_link_between_nodes_never_carries_a_dataset.py`, and `a_fetch_outlasts_a_lost_connection_but_not_a_handler_that_is_silent` in the transport.

Cost: a node that has begun to fetch from two slow holders stays with them, where it used to go on to a third after 5 s.
