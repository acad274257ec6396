# Surveys took a node beyond its memory

**How it showed.** Six small fits at once took a node with eight threads and `--memory 256MiB` to 431 MiB.

**Cause.** Each survey had a pool of all the node's threads, and reserved 2 MiB for each. With huge pages, the allocator held about 6 MiB for each and 19 MiB besides.

**Fix.** A survey reserves 16 MiB, and 7 MiB for each thread. Its threads may take a quarter of the node's memory for work. The same node now peaks at 157 MiB. The threads leave no trace in the result.

**Test.** `tests/bugs/memory/surveys_take_a_node_beyond_its_memory.py`.

Cost: speed, on a node with less than about 40 MiB for each thread.
