# `cholla simulate --sites` did not draw a smooth field from the model

**How it showed.** Found by the audit of 04f2766. Whitened by the exact factor, a draw should have a mean square of 1. On 5,000 sites with a nugget of 1e-7, give or take 0.02, it was too large by:

| Smoothness | 0.5 | 1.5 | 2.5 | 3.5 |
|---|---|---|---|---|
| uniform | 0.04 | 0.04 | 0.06 | 0.08 |
| cities | 0.01 | 0.02 | 0.04 | 0.11 |
| cube | 0.04 | 0.08 | 0.31 | 0.87 |

Each row has one seed, so its first entry is that seed's own luck.

**Cause.** Each site was drawn given its 47 nearest predecessors. Those screen off the rest only in a rough field, whatever the layout.

**Fix.** That simulator keeps the plain Matérn with a smoothness of at most 1, so the benchmark cases keep their bits. Every other model goes to the simulator of `--like`.

**Test.** `tests/bugs/numbers/simulate_does_not_draw_clusters_from_the_model.py`.

Cost: for those models a seed gives other values than before, their last bits may differ between kinds of CPU, and drawing takes longer.
