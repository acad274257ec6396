# The wavelet basis, block by block

> A second rotation where noise dominates, and thin layers.

**Problem.** A smooth field under a nugget needed more predictors than a regression may have. At 100,000 sites with smoothness 2.5 and a
5% nugget, every block of the finest level took the full 332 quads, 1,100 µs a site, and still missed its budget ninefold. Swaths, boreholes and
a log-likelihood near zero were three to ten times dearer than the benchmark's cases. Thin slabs failed outright.

## Selection or basis?

I expected to blame the selection, which weighs a candidate by its marginal variance. So I ran an exact greedy selection in NumPy: the 112 nearest blocks,
every earlier quad a candidate, true conditional variances, until the true loss was within the budget. Figures are quads, the block's own twelve included,
for three blocks. 412 was the limit.

| | Cells of 16, exact | The same, marginal variances | With the parents' quads on offer too | Cells of 64 with 16 smooth |
|---|---|---|---|---|
| medium | **88, 95, 78** | 90, 98, 83 | 87, 99, 81 | 119, 119, 99 |
| smoothness 1.5, no nugget | **133, 155, 143** | 136, 159, 144 | 139, 161, 149 | 261, 266, 269 |
| smoothness 2.5, nugget 0.05 | 401, 397, 365 | 412, 412, 412 | 259, 257, 240 | **76, 67, 57** |
| roads | 65, 51, 57 | 70, 59, 62 | 54, 41, 47 | **41, 21, 25** |
| boreholes | 184, 278, 123 | 205, 307, 133 | 155, 225, 100 | **86, 129, 66** |
| swaths | 148, 174, 170 | 167, 201, 195 | 128, 158, 152 | **112, 110, 113** |

*Wrong guess.* The scoring costs 5 to 15%. The basis costs up to five times, and neither basis wins everywhere. Where noise dominates, a detail's small
quadratic part can only be predicted by averaging far round it; details that cancel degree four have no such part. Where the field dominates, what
matters is the sites along the block's edge, and details that are spread over a block are all needed to reach them.

## A second rotation

A 64 by 64 rotation would have changed every part that knows of cells. Instead a block may be *mixed*: after each cell's own rotation, the first eight
variables of the four cells are rotated together. Quads keep their numbers. For two blocks of each case:

| | Not mixed | **32 variables mixed** | 48 | All 64 |
|---|---|---|---|---|
| smoothness 2.5, nugget 0.05 | over 312 | 90, 81 | 75, 67 | 75, 67 |
| boreholes | 167, 222 | 86, 111 | 86, 117 | 86, 123 |
| medium | 88, 95 | 107, 113 | 114, 117 | 119, 119 |

Thirty-two gets nearly all of the gain, for a quarter of the memory and half of the arithmetic of the whole rotation.

**Which blocks.** A block is mixed if a fourth difference of the field, at the spacing of its smooth variables, has less than 0.2 of the noise's variance.
So the model enters through one length for each level, rounded to a power of the root of two, and a node keeps three bases of a dataset. A basis takes 2 to 5 µs a site to make.

*Wrong guess:* that fewer predictors would mean less time. I first landed a ratio of 2 (833cd00), where the counts of predictors cross. But a mixed block
brings 64 sites into the reach of a regression even if one quad is wanted, and its covariances take twice the arithmetic. On 14 drawn cases of 40,000 sites:

| Ratio | Quads | µs a site: finest level, others | Share of the tolerance used |
|---|---|---|---|
| 0.01 | 94 | 25.8, 20.1 | 0.50 |
| 0.1 | 92 | 24.7, 20.4 | 0.48 |
| 1 | 89 | 27.3, 22.6 | 0.42 |

These are geometric means on a shared machine. The optimum is flat, and the gain is in the few cases that would otherwise fail: the smooth case above now takes 78 µs
a site where it took 970, with a third of the error.

## Thin layers

A cell's four smooth variables were those with the largest moments. In a thin slab the slope across the layer often lost to a quadratic along it. But that slope
is a dipole: its covariance falls as one over the distance, so a detail that holds it depends on the whole layer. Low degrees now always come first, down to a thickness of about
1% of the cell. Two drawn slabs of 40,000 sites went from 165 and 308 quads at the finest level to 119 and 203, and both now pass at the first attempt.

**Not solved then** (but see [layers](layers.md)): a rough field in a slab about as thick as the spacing of its sites (smoothness 0.5, 0.003 thick, 50,000 sites). The dipoles' precision decays only as the cube
of the distance. Before the change above no basis tried came within the budget with 312 quads, nor did the regressions with 652; after it they still guess 13 budgets at 332. Such data goes to the whole factor. Predictors from
higher levels would cover the distance cheaply, but the trace, the audit and the patches all assume one level.
