# Nothing stopped a search, or a single task, that outgrew its forecast

**How it showed.** The start of a large panel with an outage took 1,600 MiB on a node of 1,232, and one with 100 covariates over 800 on 600. A map of 360,000 sites from such a panel took 2,650 of 2,304.
Found by independent testing of the service under stress, and of an analyst's work.

**Cause.** The forecasts lack terms, as some always will. But the ceiling was looked at only between tasks, and where a task noted what it kept. Searches and preparations never looked.

**Fix.** All such work now runs under a *watch* (`tile/src/watch.rs`), which its threads inherit. Every checkpoint asks it, at most once in 2 ms, and so does a large matrix while it is filled.

- A task is stopped half way from the ceiling to `--memory`, and its attempt asks for more room. So does a preparation that is stopped.
- For a search or a preparation the allocator counts what it holds. What exceeds its reservation is entered in the account, and it is stopped just below the ceiling, so that no evaluation is blamed for it (`node/src/memory/overdraft.rs`).
- A draft that is stopped is tried on one thread, and then on fewer stations. If an eighth of them is too much, the fit starts from its samples.
- A large panel's map takes its columns through the far field a few at a time, so a new site takes what the forecast says, whatever the number of times.

We did not add the gaps and the covariates to the draft's forecast. The gaps are not known before the data is read, and a larger forecast would refuse fits that can do without the whole draft.

**Cost.** A start that was cut down is further from the peak, so its fit takes more evaluations. The last digits of a large panel's fine map can differ from before.

**Tests.** In `tests/bugs/memory`: `an_outage_in_a_large_panel_takes_its_start_beyond_memory`, `covariates_take_a_large_panels_start_beyond_memory` and `a_fine_map_of_a_large_panel_outgrows_the_nodes_memory`.

## What is open

- Two kinds of thread have no watch: those that make records of a stored form for other members, and the tasks that add up sums. The first also start before the run's reservation has come.
  To make them wait for it could deadlock overlapping gangs. At 130 bytes a row they take under a twentieth of what the ledger has admitted the run with, and [no search](../runs/tight-nodes.md) has shown harm.
- A screening went without a [hold-out](../decisions/hold-outs.md) that was too large, in silence. That is [mended](screening-under-options.md).
- A task that allocates much at once, other than a `Rows` or [a tile](unwatched-tiles.md), is seen only at its next checkpoint.
- Draws, leaving out whole sites, screening and few stations with many rows still load all rows on every node. Admission counts that, so they are refused, and no node is overrun.
  They need algorithms that work by pieces. A model in time [now has a stored form](../decisions/space-and-time.md), and its case is `tests/bugs/memory/a_model_in_time_has_all_its_rows_on_every_node.py`.
- A run gives its memory up to another analyst [only in its first half](long-run-keeps-its-memory.md).
- Small writes to the ledger had no share. That is [mended](../decisions/gate.md).
