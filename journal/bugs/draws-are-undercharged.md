# Draws were charged only part of their time

**How it showed.** Found by independent testing. On a node with `--threads 1`, under a quota of 2 `seconds`, 20 draws of a smooth field at 10,000 sites took 8 to 10 processor seconds, and were saved. 555d46dc does that too.

**Cause.** A simulation factored its blocks on rayon's global pool (`covariance/src/simulate/conditional.rs`), which has a thread for each core. A run was charged only for the thread that took the task.

**Fix.** A batch of blocks runs on the task's own core, and on those of `--threads` that no other task is using at that moment (`geometry/src/cores.rs`).
Its time goes on the run's stopwatch after each batch, so the quota stops a simulation midway. The draws have the same bits.
Factoring on the task's thread alone would have been simpler, and up to eight times slower on an idle node.

**Cost.** A node that has fewer `--threads` than its machine has cores, or is busy, draws more slowly than it did. Under a quota of `seconds`, draws of smooth fields that
were saved may now be stopped: their forecast does not know how many neighbours a block will need.

**Tests.** `tests/bugs/memory/draws_are_not_charged_to_the_seconds_quota.py`, and one in `cores.rs`.
