# An outage of a region got a large panel refused

**How it showed.** Of 2,400 stations, 30% missed four of ten times. The square of the gaps' defect was 1.8, against 0.0002 for the complete panel, and the evaluation was `inaccurate`. Found by independent testing of the numerics.
A budget 256 times smaller had only brought that to 0.39.

**Cause.** A block's window and halo were chosen for vectors on the block's own stations. Among scattered gaps, that is where its regression has its weight.
In an outage the weight spreads over all the earlier gaps. So the gaps on the outage's edge matter, and so do the stations beyond it, however far they are from the block.

**Fix.** Where a window holds an outage, its regression is tried without a check (`kronecker/src/trial.rs`). The window is then widened for that regression's own columns, until the halo stops growing, up to four times.
After a miss every window is tried so, which finds outages that fill no leaf. A miss with no bound at all now gets that retry too.

If the windows still fail, the filter takes over, provided that a node can hold it and it takes at most 1e13 flops. An outage of over 9,000 gaps goes there at once.

| 2,400 stations at ten times | 1503f7b6 | Now, in tolerances | Core-seconds |
|---|---|---|---|
| a strip of 30% misses four times | refused | 0.28 | 11 |
| the same, smooth and with a nugget of 0.01 | refused | 0.40 | 16 |
| 80% of a corner misses four times | refused | 0.12 | 5 |
| half miss the first time, and a tenth of all rows are gaps | refused | 0.41 | 23 |
| 97% miss one time | third attempt, 73 core-seconds | 0.36 | 87 |
| a disc of 8,000 stations misses six times | refused | 0.62 | 38 |
| half miss ten of 16 times | refused | 0.02, by the filter | 17 |

With one trial only, both strips missed and took a second attempt, in twice the time.

**What is left.** A larger outage in a panel that is beyond the filter is still refused, within seconds. It would need far gaps' moments as predictors, whose traces are [not exact](../decisions/large-panels.md#options).

**Cost.** A point that used to be refused may now take the filter some minutes, also within a fit.

**Tests.** `tests/bugs/numbers/a_regional_outage_gets_a_large_panel_refused.py`; `test_an_outage_gets_the_filters_answer` and `test_the_filter_stands_in_if_the_cluster_can_hold_it` in `tests/test_large_panels.py`.
