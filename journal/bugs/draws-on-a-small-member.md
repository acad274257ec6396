# One small node made a cluster with room refuse draws

**How it showed.** Found by a tester of the numbers. One node had 192 MiB, and two idle ones had 2 GiB. Two draws at 3,700 sites of a cube were stopped six times by the small node, and refused as `too_large`.
Before [the blocks were held against the ceiling](largest-blocks-outgrow-a-node.md), they took that node beyond its memory instead.

**Cause.** Every node of a gang runs the whole simulation. A retry asked for more only of the memory that is spread over the gang, which was next to nothing, so the small node always qualified.

**Fix** (`with_map`). With draws, a retry also asks for more on each node: 80, 240 and then 400 MiB, which holds the largest block.

**Test.** `tests/bugs/memory/one_small_node_has_draws_refused.py`.

Cost: draws that ran out of memory for another reason set that aside too. A first attempt asks for no more than before, unless an earlier one of its fit ran out.
