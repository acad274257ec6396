# Cheaper and surer regressions

> Single precision, two faults in choosing predictors, and fewer covariances.

**Problem.** With the far field and the upper levels linear in `n`, the regressions are most of an evaluation: 55 µs a site at the finest level of the medium case, and up
to 1,100 on others. They were all in double, and on uneven sites their guess at what they left could be far too low. [The basis](wavelet-basis.md) was one cause. This page has the rest.

All times are from one shared Xeon, under a load that moved them by up to two times. Only those in one table were taken side by side.

## Where the time went

Generating, rotating and storing covariances took about 35%, the factor 19%, the trace 9%, and weighing candidates 10%. The factor and the trace already ran near the core's peak.

*Wrong guess:* that single precision was the main prize. It takes 10 to 15% off. A block has about 100 quads, but wanted 2,000 pairs of cells made for it, most of them only to weigh candidates that were never taken.

## Single precision

A block's own sixteen smooth variables are eliminated in double. What they leave is rounded, and the factor, the weights and the choice of predictors are in single.

**When to use double.** Each covariance is off by about a roundoff times its two deviations. So the loss is about `u^2 (sum of w^2 var) (sum of var / pivot)`, and both sums are at hand in each round. If that
is over 3% of the block's budget, or a pivot fails, the block is factored again in double. The estimate has no fitted constant: with smoothness 1.5 and no nugget it said 0.013 budgets, and single lost 0.012.
It need not be a bound, since the check measures `F`. Of 19 cases, 17 stayed wholly in single, one had 5% of its blocks in double, and one, with a log-likelihood near zero, all.

**Weights** are rounded to single before the trace is taken, unless that would cost 3% of the budget; then to the sum of two singles. So a patch's tile is in single, at about half the size.

**The trace** stays in double. Its second witness used to be the pivots, which now agree with it only to 1e-7. Instead each product in it is held against a checksum, the miss is charged at the most
that it could move the trace, and the last sum is taken twice (`tile/src/kernels/trace.rs`). `tr F` is no longer zero but for double rounding, and on a lattice every block rounds alike, so the check now compares the probes' trace with the computed one.

*What it broke.* A gradient's error is of first order in `F`. On 334 sites far from any maximum it came out 0.14 standard errors off, within its bound but beyond the test's 0.01: small datasets
had been more accurate than their budget asked. Their budget may now be tightened as far as a gradient needs.

**Probes are not sent in single.** That was not built. By my estimate the rounding shows as asymmetry, which the check charges a hundredfold: about a third of `|F|^2` with a nugget of 0.05, and more with less.
Instead a patch's probes now carry only the quads that it reaches, and not whole cells.

## Choosing predictors

The solve that sketches the residuals also gives, at no cost, what each new predictor *really* gained. Neighbours are now followed on that, and not on the forecast.

Two faults made a few blocks miss by factors of thousands, while their guess said that all was well. I found each by taking the blocks with the largest share of `|Fg|^2`, and weighing every earlier quad against them.

- **Details offered one quad after another.** I had assumed that the quads of a cell matter less and less. On uneven sites the last one may hold the one site that is next to the block. With extreme clusters `|F|^2` was 3,800 budgets; with all offered at once, 1.0.
- **A dropped candidate never came back.** But a new predictor brings its own noise, and its neighbours are then needed to take that out. One block on roads missed 300 budgets so.

With those mended, the *landmarks* of [the first design](multiscale.md#what-went-wrong) no longer pay. Commit b786b95 removed them. Geometric means over 14 drawn cases of 40,000 sites; time goes as the budget to the power -0.3.

| | µs a site: finest level, others | `|F|^2` in budgets | Share of the tolerance: mean, worst |
|---|---|---|---|
| landmarks, following gains over 0.15 budgets | 40.9, 35.8 | 0.79 | 0.31, 1.00 |
| no landmarks | 30.4, 22.8 | 0.83 | 0.34, 1.15 |
| and following only gains over 1 | 24.7, 20.4 | 1.04 | 0.48, 2.88 |
| *Second batch:* following 0.4 (0.3 was **chosen**) | 28.3, 22.4 | 0.91 | 0.40, 1.95 |
| rounds of 20, not 12 (16 **chosen**) | 28.4, 22.6 | 0.79 | 0.38, 1.95 |
| dropping candidates 5 times as readily | 26.6, 21.8 | 1.17 | 0.47, 2.17 |
| 20 times | 24.8, 21.5 | 1.89 | 0.70, 2.84 |
| details only of predictors that gained 0.05 (**chosen**) | 26.9, 21.3 | 0.91 | 0.40, 1.95 |
| 16 smooth quads unasked, not 24 (**chosen**) | 28.0, 21.9 | 0.96 | 0.41, 2.07 |
| marginal variances, as before | 28.5, 24.6 | 0.99 | 0.44, 1.92 |
| the same budget for large blocks as for small | 32.8, 25.5 | 0.75 | 0.36, 1.99 |

Apart from the landmarks the optimum is flat: what a setting saves, it loses in accuracy. The worst case is boreholes. Elsewhere the true `|F|^2` was 1 to 3 times the guess.

*Wrong guess:* one block guessed ten million budgets, and I blamed the lists of neighbours. Links between the nearest sites of stretched cells changed nothing in seven cases, and I dropped them.
The cause was a candidate whose variance was taken given itself.

## Making fewer covariances

- A patch made 4.3 times its own share, for its halo. A worker now keeps what it has made from one patch to the next.
- Most pairs are first wanted for their smooth quad, and later made again whole. Making all of a pair whenever 40% of those at its distance had come to be wanted was 10% *slower*: a whole pair is 2 kB of cold memory. At 60% it saves up to 15% where blocks are mixed, and 0 to 5% elsewhere.
- Quads are rotated straight into their store.

## What it came to

The finest level, 192 blocks of freshly drawn layouts of 100,000 sites or of the real data, the same budget, CPU time. The error is `|F|^2` in budgets, against a run twenty times tighter.

| | µs a site: before | after | Quads: before, after | Error: before, after |
|---|---|---|---|---|
| medium | 32 | 22 | 93, 92 | 0.79, 0.77 |
| cities | 30 | 22 | 92, 87 | 0.81, 0.71 |
| strong, tight budget | 64 | 45 | 114, 112 | 0.82, 0.96 |
| no nugget | 39 | 26 | 104, 103 | 0.82, 0.83 |
| smoothness 1.5, no nugget | 57 | 49 | 135, 140 | 1.51, 0.84 |
| smoothness 2.5, nugget 0.001 | 73 | 57 | 145, 148 | 1.63, 0.97 |
| smoothness 2.5, nugget 0.05 | 1015 | 75 | 321, 78 | 4.42, 1.31 |
| range 1, log-likelihood near zero | 288 | 220 | 190, 178 | 2.46, 2.53 |
| raster, smoothness 0.3 | 28 | 17 | 80, 79 | 0.95, 0.99 |
| raster, smoothness 1.2 | 54 | 33 | 118, 84 | 0.80, 0.85 |
| roads | 48 | 24 | 93, 50 | 1.96, 0.37 |
| repeated stations | 15 | 9 | 51, 44 | 0.00, 0.00 |
| swaths | 161 | 113 | 166, 166 | 1.15, 0.99 |
| boreholes | 108 | 74 | 126, 119 | 1.57, 2.27 |
| extreme clusters | 111 | 134 | 96, 70 | 4.44, 0.49 |
| Argo | 47 | 34 | 94, 94 | 1.02, 1.47 |
| CO2 | 23 | 14 | 71, 71 | 0.87, 0.71 |
| Jason-3 | 30 | 25 | 93, 97 | 1.07, 0.71 |
| NO2 | 48 | 38 | 105, 108 | 1.01, 0.88 |

The median gain is 1.4 times, and the geometric mean 1.6. After this table, the neighbours of mixed predictors came to be followed only from a gain of 1.5 budgets.
That took another 12 to 28% off the four cases with mixed blocks, for 5 to 37% more error.

**The aim was two to three times, and the easy cases got about 1.5.** Generating and rotating covariances is now the largest part, and it is set by how far a regression reaches. So short a run makes a large halo on both sides. Above the finest level, dropping the landmarks alone saved a third.

**Whole evaluations,** at 30,000 sites on a fresh seed and the real data (920c32b): 20 of 23 passed at the first attempt, and the 21 that could be compared agreed with fd1a3f4.
The three others are rough fields with a long range: cities with no nugget (two attempts), swaths (the whole factor) and a slab (stopped after a minute). For such fields the precision
decays only as a power of the distance. I did not find out whether landmarks would have saved the first two.

## Not built

- *Remembering the predictors of a fit.* It [lost before](multiscale.md#remembering-the-predictors-lost), and a fit now takes only a few evaluations. It was [built later](kept-predictors.md).
- *Sharing a factor between blocks.* By counting, the predictors that four blocks share are 3% of a factor's flops, and a common set for all would double them.
- *More budget for the dearer upper levels.* The check depends on `|F^2|`, which punishes uneven errors. By my estimate the best split saves 4%.
- *Up to 652 quads.* Boreholes of 50,000 sites then passed at once (0.89 of the tolerance against 1.1), but a slab took many times longer to give way.
