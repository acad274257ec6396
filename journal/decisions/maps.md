# Maps from one factor

> Millions of predictions, leave-one-out and draws from one factor.

**Problem.** [Kriging by a sweep](kriging.md) needs the whole factor, and made it again for every 4,096 new sites. On the satellite data of Heaton et al.
(105,569 sites to fit, 42,740 to predict) that took 232 s and 14 GB on 8 cores, where the fit needed 3.5 GB. Nothing said whether a model was any good.

Below, `Q = inv(Sigma)`, `U` is the inverse factor, `X = U [w G]` holds the data's solution `x` and the probes, and `m` bounds the eigenvalues of `F`.
Times are single runs on a 32-core Xeon under a load of 60 to 90, so core-seconds mean more than seconds.

## One regression gives the variance, its bound, and a better mean

A new site has covariances `c` with the data. For **any** weights `w`,

    c'Qc = 2 w'c - w' Sigma w + e,    e = (Qc - w)' Sigma (Qc - w) >= 0

- **Variance.** We report the sill less the first two terms, plus a bound on their rounding. That is the exact mean squared error of the predictor `w`,
  so it is too large by the *excess* `e`, and never too small. It owes nothing to the factor.
- **Excess.** For a probe `g`, `c'Ug - w' Sigma Ug` is normal with a variance of at least `(1 - m) e`. The check has made `Ug` and `Sigma Ug` already.
  By Chernoff's bound the probes' mean square understates that variance by more than a margin with a chance below `exp(-35)`, for each site and each
  regression. The margin is 27 for 30 probes, 7.3 for 62 and 3.6 for 126. The weights must not depend on the probes, so these only say when to stop.
  The errors of both products enter as one more vector, which `U` magnifies by a known bound (`check/regressed.rs`).
- **Mean.** With `r = Sigma x - v`, the exact mean is `c'x - (Qc)'r`. We take `c'x - w'r`, which is off by at most `sqrt(e) |z| / sqrt(1 - m)`, where `z = U'r`.
  The design had `c'x` alone. Its bound has the field's whole deviation in place of `sqrt(e)`, which is ten to a thousand times more.
- **A mean model** takes the same for each of its vectors. Its share of the variance is rounded up.

**Leave-one-out is the same computation** with `c` a unit vector: `c'Qc` is `Q_ii`, `c'X` is a row of `X`, and the residual is `x_i / Q_ii`. We had planned to
push Gram matrices of `U` down the levels for the multiscale factor, and a sweep for the whole one. Neither was built, as this serves both with no new task class.

## Which predictors

This is the first design. It failed where noise dominates, and [its successor](noisy-maps.md) keeps the boxes but fills and cuts them differently.

The design chose them greedily among the wavelet variables of all levels. That needs covariances between levels, which nothing generates, and would tie maps
to one method. Here a predictor is the **mean of some evenly spread sites of a box** in a k-d tree. The boxes cover all the data, and their covariances
are sums of plain entries, so every covariance model works.

Up to 512 targets share a regression. The first boxes are no larger than 1.5 times their distance. Then, until every bound is within 1% of its variance:
- the boxes whose loss would hurt most are cut, until there are half as many again. That loss is the squared weight over the diagonal of the inverse,
  which 16 random vectors estimate in the same solve;
- a box takes more of its sites where weight times noise says that averaging pays.

The table has the largest bound on a variance, and the core-seconds of the whole command. Each alternative was a one-line change, and is not kept.

| Predictors | Heaton; variances up to 4 | 50,000 sites, smoothness 2.5, nugget 0.05; a grid of 22,500 |
|---|---|---|
| the first boxes only | 3.8 in 21 s | 5.9e-3 in 13 s |
| all boxes cut alike | 3.8 in 114 s | 7.7e-5 in 63 s |
| cut by weight, one site from each | 0.023 in 22 s | 1.8e-5 in 45 s |
| **cut by weight, and means** | 0.023 in 22 s | 5.8e-6 in 34 s |

Cutting by weight is what finds the rim of a cloud's gap. Means matter only where noise dominates. Work stops at 1e8 flops a target, and the bound is then reported
as it is: on `argo_temp`, with new sites all over the globe, it was 1.5% of the largest variance. A small map gets 5e10 flops whatever the tolerance, so below about
2,000 sites all the data are usually predictors, and the answer is exact but for rounding.

## `c'X`

The far field's operator is symmetric and lives on the data's sites. Running it on old and new sites together would have needed a second copy of its task classes.
A treecode over the same frames and the same proved bound is one file, and lets batches of targets run independently. On Heaton the command took 22 core-seconds with it,
and 35 by every entry. Its price is memory: **every node holds `X` and `Sigma X` on all sites**, at 1 KB a site with 62 probes, and makes the moments of far boxes itself. (For large datasets that is [no longer so](stored-form.md#maps).)
That will not do for ten million sites on small nodes. There a node should hold only its neighbourhood and the far boxes' moments.

The stage runs after the check's total, so an attempt that fails wastes nothing on its map.

## Draws

A draw is the mean plus `f - w'y`, for a field `f` and data `y` that are simulated together, plus the doubt about the coefficients. So its variance is the reported one,
and its covariance is too large by that of the excess, which is [kept smooth across groups](../bugs/seams-in-draws.md). The first simulation was that of `cholla simulate`, from 47 neighbours. It was
biased on survey lines, which a test that averaged over sites could not see. [Its replacement](draws.md) has an entry of its own.

The probes look like free draws, and are not: they give `y` and its kriging, but not `f` given `y`. Factoring old and new sites together was not tried.

**A bug that a test found.** Known noise is kept in the data's units, and the simulation added it to the scaled matrix. The draws' variance was 12% too small.

A region's standard error is read off the draws, to 5% with 200. An exact one needs a quadratic form over old and new sites for each region, and is not built.

## Results as datasets

A million sites fit neither in the ledger nor in a tile's summary. So new sites are uploaded as a dataset, batches are ordinary tiles, and the node with the verdict
stores their rows as a dataset before it reports. Two disks, repair, quotas, deletion and backups then come with no new ledger command. A verdict that is made again
after a loss has the same bits, and finds its file by its hash. The price: analysts must delete such files themselves, and a file is left over if its evaluation is
cancelled at the last moment.

## Measured

| | |
|---|---|
| Heaton's test set, 8 threads | 7.9 and 8.5 s, 24 core-seconds, 3.4 GB; RMSE 1.895, as before |
| every 40th of those sites, against the sweep | means within 4.9e-5, under a bound of 1.4e-2; variances too large by a median of 5e-7 and at most 1.3e-3 of themselves |
| 800,000 sites, a grid of a million, one node | 347 core-seconds and 19.0 GB, where the log-likelihood took 225 and 16.6 GB |
| the same on three nodes, one of them killed while mapping | 99 s, where the log-likelihood took 71; its heir held 15.1 GB, against 8.4 |
| leave-one-out at 800,000 sites, three nodes | 58 s in the same series, so lost in the noise of the machine; 10.1 GB a node |
| leave-one-out on ten drawn and real datasets of 19,000 to 60,000 sites | at most 1.6 evaluations, but for 2.3 on `jason3_wind` |
| a node killed at 128,000 sites | the very same file as without the loss |

`tests/maps.py` drew 298 fresh cases of 1,500 to 8,000 sites, cut a gap in each, and held a map and a leave-one-out against a dense solution in double, by both methods
and with three means. 279 were answered, all within their bounds, and no variance was too small. The other 19 were refused, as the log-likelihood could not be vouched for in double.

| worst site of a case | median | 90% | largest |
|---|---|---|---|
| a map's mean: error over its standard error | 2e-8 | 1e-5 | 9e-4 |
| its variance: excess over itself | 1e-4 | 2e-3 | 0.31 |
| leave-one-out: error over the standard error | 8e-8 | 2e-4 | 0.06 |
| its variance: excess over itself | 3e-8 | 2e-4 | 3e-3 |

Every excess above 2% was without a nugget, where variances can be near zero; we did not look at those sites. The 0.06 was at parameters far from the truth.

**A false alarm.** The map from three nodes differed from that of one by 8.7e-4 at the corners, near its bound. The command line had fitted an intercept, and the
other request had not: the squared shift of a mean was a constant times the growth of its variance.

## Not done

- Checksums guard each node's copy of the solutions, [all else that the batches share](../bugs/flipped-mean-of-a-map.md), and each batch's results.
- A matrix that needs double-double has no leave-one-out and no draws. `cholla predict` then goes back to chunks of 4,096; Python and R pass on the refusal.
- A map waits for the log-likelihood's check, so it goes on to all double when that is too near zero, though it has no use for it. That was 5 of the 19 refusals, which are [now answered](../bugs/map-near-zero.md).
- There is no cheaper way to get means alone, since their bound comes from the regression.
