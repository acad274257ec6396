# One analyst's long task stalled the others

**How it showed.** Found by independent testing. A map of 160,000 sites with 100 draws ran on a node with one thread. Another analyst's evaluation of 200 sites waited for over 45 processor seconds, and for 0.2 beside a plain map.

**Cause.** Workers change hands only between tasks. A map's draws are simulated in one task on every member of the gang, and the filter of a panel is one task too. The simulation also holds a workspace, of which such a node has one.

**Fix.** Cutting up the simulation would have left the filter, and any other long task. So the executor makes up for them all.

- Once no worker has been free for two seconds, each analyst who has work and no worker gets a further thread (`executor/src/stand_ins.rs`). It ends when a worker has been free, or the analyst's runs are over.
- Once no workspace has been free for two seconds, an attempt that has none gets an extra one (`graph/src/workspaces.rs`). A regression has reserved that memory. A map has not, so it gets one only if the node has 640 MiB left, and 320 more for each extra in use.

**Tests.** `tests/bugs/memory/one_long_task_stalls_another_analyst.py`, and a unit test in each of those files.

**What is left.** An analyst's own evaluations still wait for that analyst's long task. On a node without that much memory left, another's map waits for the workspace.

Cost: meanwhile a node computes on more threads than `--threads` says, at most one for each such analyst. No bit of any answer changes.
