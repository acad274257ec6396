# Effects of several hundred sites outgrew a small node

**How it showed.** A gradient on 4,000 rows of 500 sites took 3.4 GiB, and a fit of `spacetime` has such effects by default. Found by our own measurements ([effects.md](../decisions/effects.md#the-forecast-of-memory)).

**Cause.** Hundreds of tiles each announce sums over all pairs of levels. Those are summaries, which the engine kept to the end. Their subtotals were opened last.

**Fix.** A node that is alone opens the subtotals first, and drops each term once it is added (`Graph::accumulators` in `ptg/src/graph.rs`). The tree of sums is the same, so the bits are too.
The forecast spares a gang of one that memory, so admission takes one node where several would not hold it. In MiB:

| Sites × times | Method | Resident before | Resident now | Forecast now |
|---|---|---|---|---|
| 500 × 8 | whole | 3,431 on four threads | 677 | 1,264 |
| 250 × 48 | multiscale | 1,426 on one thread | 1,098 | 1,188 |
| 500 × 24 | multiscale | 3,962 on four threads | 2,302 | 2,508 |

What is left is mostly the levels' vectors, which grow with the sites times the rows. A wider gang still keeps the sums, since an heir may ask for them.

**Test.** `tests/bugs/memory/effects_of_many_sites_outgrow_a_small_node.py`.
