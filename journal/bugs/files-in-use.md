# Datasets in many parts used up a node's memory and its open files

**How it showed.** Four evaluations of datasets in 1,024 short parts took a node of 384 MiB to nearly 600. Uploads alone left an idle node of 256 MiB at 350, and all evaluations were then `too_large`.
With longer parts, four idle datasets used up 4,096 open files, and the node refused everyone's uploads. Found by independent testing of stored files, and of the service under stress.

**Cause.** A file in use was held in memory up to 128 KiB, and held open above that. Both were harmless with one file a dataset. With 1,024 parts, and 2,048 typed forms, neither had a bound.

**Fix.** The process has 8 MiB for all short files, and a quarter of its descriptors, at most 2,048, for the others (`node/src/datasets/backing.rs`). A file that gets neither is opened by its name for each chunk.
If it is not a stored copy, it has a temporary name, which a restart clears away. HTTP connections take at most half of the descriptors.

We did not count these files and evict them instead. Sixteen evaluations that are under way can have 16,384 parts between them, and none of those could be evicted.

**Cost.** A stored copy that is read by name can be erased under its reader. That counts as damage, so another copy is fetched.

**Tests.** In `tests/bugs/memory`: `short_parts_take_a_node_beyond_its_memory`, `typed_forms_fill_a_nodes_memory_and_all_evaluations_fail` and `idle_datasets_in_parts_use_up_a_nodes_open_files`.
`a_gang_has_more_parts_than_open_files` covers the reading by name between nodes. 555d46dc passes it too.
