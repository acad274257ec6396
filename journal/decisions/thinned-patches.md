# Thinned patches, and errors that add up

> Why `strong` costs twice the others; wider kriging weights for less; smooth predictors first; two bases on a node; a first point's budget; what else was tried along whole paths.

**Problem.** On 42 machines a late point of `strong` took 87 core-seconds, and one of `medium` 47. An anchor took two to three times a late point.
The terms are those of [lasting weights](lasting-weights.md) and [early points](early-points.md).

**Why `strong` is dear.** Its log-likelihood is 0.004 a site at its peak, where that of `medium` is 0.09. So its tolerance is a twentieth, and nothing can change that.
But the effective rank of its `F^2` was also a tenth of `medium`'s, which made its budget three times tighter again. That part could be removed.

All figures are from `examples/gang` with `WALK`, on a machine that was loaded up to three times over. So trials were compared by counts, on 102,000 sites at the spacing of 800,000, once each.
*Equal kflop* are the regressions' flops for each site, scaled to one value of `|F|^2` over the root of its rank, by the power 0.29.

## Thinned patches

A block's kriging weights came from its 448 nearest sites, at 12 µs a site. Now only the nearest 96 besides its own are taken one by one. Further out, one site stands for up to five, and then for its whole cell, with the precision of them all (`multiscale/src/surroundings.rs`).

| An anchor, with weights that last | The factor's order | Sites covered | Rank | Equal kflop |
|---|---|---|---|---|
| `medium`, as before | 448 | 448 | 6,640 | 354 |
| **thinned** | about 250 | 576 | 6,670 | 356 |
| `strong`, whose blocks are mixed, as before | 448 | 448 | 2,240 | 928 |
| thinned and wider | 274 | 1,088 | 4,230 | about 740 |
| **and with the weights of all monomials up to the fourth degree** | 274 | 1,088 | 3,940 | **695** |

Thinning itself changes nothing: 1,088 sites gave the same flops with an order of 274 as with one of 546. The weights take 4 to 5 µs a site.
An unmixed block is best served by about 500 sites. With 1,088, `medium` took 6% more flops.

## Smooth predictors first

A kept list is cut by each predictor's loss of `|F|^2`. But the check charges `|F^2|`, and without its distant smooth variables every block errs in the same few directions.
So on a surface with kriging weights, the loss of a smooth predictor counts twice and that of a detail half. If blocks are mixed the factor is three.

| The same point with four times the anchor's budget | Factor | Rank | The probes' term | kflop |
|---|---|---|---|---|
| `strong` | 1 | 1,450 | 0.78 | 556 |
| | 2 | 4,820 | 0.30 | 571 |
| | **3** | 6,800 | 0.26 | 579 |
| `medium` | 1 | 8,870 | 0.40 | 299 |
| | **2** | 9,960 | 0.40 | 302 |
| `cities`, with polynomials | **1** | 14,860 | 0.27 | 183 |
| | 2 | 14,950 | 0.28 | 187 |

With a factor of 2 the rank of `strong` still fell as its budget rose, so the tuning overshot, and one late point in eight took a second pass.

## Two bases on a node

A member of a gang keeps the basis of the fit's former anchor for ten attempts, if that takes at most 128 MiB. It is counted with the idle dataset, and is the first thing freed if an attempt nears the node's limit. A lone node keeps none.
A return to that anchor took 13.0 core-seconds for 19.6 on `medium`, and 0.17 GB for 0.26. With polynomials it saves under a tenth of such a point. The bits are the same.

## A first point's budget

A first point's probes took 0.03 to 0.07 of the tolerance. We tried three times the budget at two points each of 18 drawn surfaces of 204,800 sites. All 18 points with a nugget of at least 0.005 of the variance passed, with at most 0.40 for those terms and the residual's.
Of the 14 others that ended, five took a second pass. Two very smooth datasets gave no answer within 90 s, and were stopped. So the looser budget is for a plain Matérn with a hundredth, on 200,000 to two million sites.

**On a path it lost.** The first point was 8 to 14% cheaper, but its lists had nothing to spare. The next points took 46 or 62 probes for 30, and each of two paths had a dear miss that it had not had, or a dearer one.
So it holds only with a gradient. For a tiny log-likelihood it took 46 probes for 126, but that [was undone](../bugs/costs-of-the-thinned-patches.md). The first points of `strong` below were timed with it.

**After a long step** towards a log-likelihood of zero, such a field took 126 or 254 probes, and ended at 0.07 to 0.18 of the tolerance in all ten cases that we saw. The pilot's guess is then half the truth, and the caution comes on top. It now takes 62.

## What it came to

Against 252daf64, with 204,800 sites on ten modelled nodes, **once each.** The two programs shared one core, unless a row is starred. A starred row's times are good to only a fifth, but its counts are exact.
Rows with a dagger are from before the factor of three and the 62 probes, which should not touch `medium` or `cities`. No answer was further from the other program's than 0.17 of their bounds.

| | Points | Times fewer core-seconds | The first point alone | kflop | GB | Second passes |
|---|---|---|---|---|---|---|
| `strong`, a first point and late ones | 10 | **1.19** | 1.45 | 814, 552 | 3.8, 3.2 | 0, 0 |
| the same on another path* | 9 | 1.22 | 1.53 | 827, 553 | 3.5, 2.9 | 0, 0 |
| `strong`, early points* | 16 | 1.14 | 1.60 | 760, 743 | 6.9, 6.1 | 0, 0 |
| the same on another path, on which the weights were first tried* | 21 | 1.25 | 1.12 | 827, 599 | 8.8, 7.1 | 0, 0 |
| `medium`, early points† | 24 | 1.02 | 1.05 | 447, 436 | 5.1, 5.4 | 0, **1** |
| `medium`, a first point and late ones | 9 | 1.02 | 1.10 | 356, 359 | 1.8, 1.8 | 0, 0 |
| rings, early points | 15 | 1.01 | 1.07 | 462, 472 | 3.3, 3.3 | 0, 0 |
| `cities`, early points† | 14 | 1.00 | 0.99 | 298, 298 | 3.0, 3.0 | 0, 0 |
| with gradients: `medium`†, `cities`†, `strong`† | 3 each | 1.07, 1.06, 1.13 | 1.12, 1.12, 1.21 | | | 0, 0 |

Twelve drawn rough fields of 51,200 sites on one node gained from 1.00 to 1.09 over their first 9 to 12 points, with no more second passes. That too was before those two changes.
On 42 machines an earlier state took 111.6 core-seconds for a mean point of `strong`, where 252daf64 would take about 124, scaled from other machines. For `medium` it was 69.4 against 71.1.
Three whole fits each, in turns on those machines, took 29.3 to 30.9 s for 32.5 to 36.0 on `strong`. **On `medium` they took 28.2 to 29.3 s for 24.6 to 27.6, which is not explained.** Two of its three first evaluations were the slower.
On one node a first point with a gradient, on those 800,000 sites, passed at once at 0.27 of the tolerance, in 86 core-seconds for 99.

**So `strong` gains a tenth or more, and the others next to nothing.** Its late points take a third fewer flops, but those are only a part of a point.

## What lost

| | |
|---|---|
| A fifth of the tolerance for the far field, for 0.07; and 0.16 for the expansions too | Within 2% on late points of `medium` and `cities`. The sphere, whose far field is twice as dear, gained 5%, and `strong` missed once. |
| Aiming late points higher | They already end at 0.9 to 1.0 of the tolerance. The mean of 0.57 is that of the early ones. |
| Thinned patches for plain weights | As good at their own point. But once they were made again, kept predictors left half the rank, and once a thirtieth. |
| Another width of patch for the upper levels | 3 to 10% more flops, wider or narrower. |
| Kriging weights for the sphere, with the new mixed patch | 455 kflop for 374. |
| Mixing `medium`, likewise | 552 kflop for 423. At the budget of `strong`, the two are equal at twice its signal. |
| Favouring smooth candidates in the search too | The same at later points, and a dearer anchor. |
| A third of the budget for upper levels | On `strong` as good as smooth predictors first, but with a dearer anchor. `cities` took a sixth more flops. |

*Wrong guess:* that weights which are made again spoil kept predictors because the pivots of a cell's rotation change places. With the pivots in a fixed order, 47% of `strong`'s blocks still searched.

No point of four real Nelder-Mead paths came near a gradient that nobody asked for. That needs a step under 3e-4 in at most two parameters, and a simplex moves all four.
