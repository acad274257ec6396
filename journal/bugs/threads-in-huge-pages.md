# Searches on many threads got a small node killed

**How it showed.** The siege, with 8 threads and 384 MiB a node, under the kernel's limit. With 85 MiB reserved for searches and no evaluation, nodes had 350 MiB resident, and one was killed. Sound evaluations were stopped at the ceiling meanwhile.
Found by the [checks on other designs](../runs/fits-checked.md).

**The cause.** Each search has a pool of as many threads as the node, and four ran at once. A thread reserved 2 MiB and uses less. But the allocator gives each thread pages of its own for every size,
and in transparent huge pages those are all resident: 4.7 MiB a thread. The ceiling stops only evaluations.

**The fix.** A search reserves 6 MiB a thread, and uses no more threads than fit in an eighth of the memory for work. Workers and parsers waste pages in the same way.
So a node with less than 64 MiB for each thread, counting 16 beside its workers, does without huge pages (`node/host.rs`).

The siege now also has many threads, layers, deep JSON, padded gzip, a long history of deletions, and a restart at its end.

**Tests.** `test_searches_on_many_threads_stay_within_a_small_nodes_memory`, `tests/bugs/memory/surveys_take_a_node_beyond_its_memory.py`, and `tests/test_siege.py`.

Cost: a node below 1,088 MiB with one thread, or below 3 GiB with 32, has small pages, and a small node searches with fewer threads. Neither slowdown was measured. No bit of any answer changes.
