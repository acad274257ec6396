# Draws are charged only part of their time (open)

**How it showed.** Found by independent testing. On a node with `--threads 1`, under a quota of 2 `seconds`, 20 draws of a smooth field at 10,000 sites took 8 to 10 processor seconds, and were saved. 555d46dc does that too.

**Cause.** A simulation factors its blocks on rayon's global pool (`covariance/src/simulate/conditional.rs`), which has a thread for each core. A run is charged only for the thread that took the task (`executor/src/worker.rs`).

**No fix has been tried.** Factoring on the task's own thread would be charged in full, but could make draws several times slower on a node with many cores.
The better way is to put the pool's time on the run's stopwatch. Either would stop draws that are saved today, so the forecast of their time must be checked with it.

**Test.** `tests/bugs/memory/draws_are_not_charged_to_the_seconds_quota.py`, which is expected to fail.
