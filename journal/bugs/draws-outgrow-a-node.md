# The simulation behind a map's draws could get a node killed

**How it showed.** Two draws of a very smooth field at 7,000 sites of a cube took a node to 1.4 GB. Nodes of 256 and 512 MiB were killed by their cgroup's limit.
Who found it was not recorded.

**Cause.** The simulation factored up to 32 blocks at once, and [four of the largest](smooth-draws-in-a-volume.md), of 100 MB each. Nothing reserved that memory, and nothing looked at the node's ceiling meanwhile.

**Fix.** The simulation is given its room, and factors only as many blocks at once as fit there. In a node it takes the place of one workspace, and looks at the ceiling before each round.
If there is no room even so, the attempt is stopped, like any that outgrows its node. Both small nodes now save that map.

**Test.** `test_draws_of_a_very_smooth_field_stay_within_a_small_nodes_memory` in `tests/test_memory.py`.

Cost: a node prepares at most eight blocks at once, and the largest one at a time. That map took 19 s and not 10, on 32 cores. On a node with one workspace, other regressions wait for the simulation. No draw changes.
