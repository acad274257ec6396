# A fit and a map of 25 million sites

**The question.** No map of 25 million sites has ended: each ran out of memory on 124 machines. [What a node collects is now bounded](../decisions/bounded-maps.md), which one machine can show only up to about two million sites.
Do a whole fit and a map of a million cells now end there, within `--memory`?

> Yes. Each ended at its first attempt, no node was lost, and no node's log had a warning.

One run of `bench/hundred_million.py rings25 upload first map fit square`, with the program of 1c2fbd8c. The 124 machines have one core and 4 GiB, and their nodes had the default `--memory`, about 3,300 MiB. The steps followed one another on one cluster, so each peak covers those before it.

| Step | Seconds | Idle | Peak MiB: the median node | The fullest | Checked |
|---|---|---|---|---|---|
| the upload | 11 | | 103 | 185 | |
| a first point | 50 | 19% | 1,792 | 2,042 | 2.6e-11 from the exact value, with a bound of 2.4e-9 |
| a map of a million cells over the rings | 156 | 43% | 2,351 | 2,699 | 12 cells against dense kriging: means within 0.007 standard errors, variances within 0.04% |
| a whole fit, of four evaluations | 204 | | 2,477 | 2,958 | converged, with standard errors |
| a map of the square round them, with two fifths of its cells far from the data | 261 | 47% | 2,626 | 3,106 | means within 0.010 standard errors, variances within 0.09% |

The first map warned that 8% of its variances may be up to 1.9% too large, and the second that 44% may be up to 17% too large. None is too small.
The second map stood at 99% for its last 50 s, waiting for single nodes.

**Not shown.** No node was killed in this run, and its sites are even. A hundred million sites were not tried again.
