# Work passed `--memory` within a task, and the wrong run was blamed

**How it showed.** A small map on 8 threads took a node of 256 MiB to 469. A layer took nodes of 600 MiB to 673. And one analyst's map could get another's evaluation refused.
Found by the audit of 04f2766.

**The cause.** The ceiling was read only when a task began, and only finished tiles were counted against a run.

- Every worker regressed a group of a map at once, in 50 to 300 MB each, while the map reserved 48 MiB.
- In a layer, one patch keeps hundreds of megabytes of near pairs. One block can outgrow its workspace, which was then copied as it moved.
- The blame went to the run with the most tiles, though it might be within its reservation.

**The fix** (`graph/src/memory.rs`).

- A map's group takes the place of a workspace, so no more run at once than the node has set aside. Before each regression it asks whether its matrices fit under the ceiling.
- The tables of pairs and the workspaces tell their attempt as they grow, in the preparation too. After each megabyte the task looks at the ceiling, and unwinds if it is there.
- At the ceiling, a run that holds more than it was promised is stopped, however small its promise. The others go on while it gives its memory back.

The map now peaks at 191 MiB and is saved, and the layer's nodes at 545.

**Tests.** In `tests/bugs/memory`: `a_map_takes_a_node_to_twice_its_memory.py`, `a_smooth_layer_takes_one_thread_nodes_beyond_their_memory.py` and
`anothers_map_gets_an_evaluation_refused_as_too_large.py`. That last depends on timing, so `tests/test_memory.py` has it with a stream of maps. The unit tests of `graph/memory.rs` show the blame and the stop without a clock.

Cost: a node with less than about 600 MiB for each thread predicts with fewer threads at once, as it already regressed. No bit of any answer changes.
