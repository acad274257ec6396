# Large tiles, and the tasks of the multiscale method, were not watched

**Found** by CI, in which the start of a large panel with an outage once took 1,247 MiB on a node of 1,232; and by the independent testing of limits, whose maps took a node 260 MiB past its memory.

**Causes.**

- A large `Rows` asked the [watch](outgrown-forecasts.md) while it was filled, and a tile did not. A log of that start's large allocations showed 320 tiles of up to 103 MB. The search is stopped at 1,149 MiB, so one such tile explains the overrun.
- A task of an attempt with a cache never glanced at the ceiling, since a glance could not evict.

**Fix.** Every tile asks the watch before each further 2 MiB of it come into memory (`tile/src/buffer.rs`). A glance now empties the cache first, so all tasks that can fail take one.

**Cost.** One system call for each 2 MiB of a large tile, and one in 2 ms for a task of the multiscale method.

**Tests.** One in `tile/src/watch.rs`, and one in `graph/src/memory.rs`. `an_outage_in_a_large_panel_takes_its_start_beyond_memory` showed the first cause only once, by chance.
