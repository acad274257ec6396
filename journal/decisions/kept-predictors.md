# A fit keeps its predictors

> A fit chooses its predictors once, and prunes them to each budget.

**Problem.** The regressions are from two fifths to four fifths of an evaluation, and nearly half of that goes on weighing candidates. Every evaluation of a fit
weighed them again. **The aim was to halve a fit's later evaluations, and it was missed:** with [what else they learn](experience.md), they take about 0.7 of the time.

When they are kept, and how many are taken, has since [changed](self-checking-predictors.md).

All times are processor seconds on a shared and very busy AMD machine, on one thread. The same work varied by a quarter from run to run.

## What there was to gain

We kept each block's predictors in a table, and evaluated the same point again. Seconds of regression at 50,000 sites:

| Case | Chosen afresh | Kept | Chosen for half the budget, and pruned | The probes' term, afresh and pruned |
|---|---|---|---|---|
| a smooth field in noise | 1.20 | 0.82 | 0.75 | 0.10, 0.19 |
| a raster | 2.02 | 1.62 | 1.21 | 0.54, 0.53 |
| a raster with little noise | 3.02 | 2.03 | 1.87 | 1.70, 1.58 |
| a rough field on roads | 9.68 | 4.63 | 2.48 | 0.42, 0.71 |

**Pruning gains as much as keeping.** The greedy search takes in whole panels, and later predictors make many earlier ones useless. The predictors that are pruned are the most
distant, so two thirds of the covariances between distant cells are no longer needed. A predictor's *loss* is about what `|F|^2` would gain without it. That is its squared weights times its pivot, and the regression has both at hand.

*Wrong guess:* that predictors would hold only for points within 20%, as [an earlier trial](multiscale.md#remembering-the-predictors-lost) suggested. Where the noise is small, they held for sixteen points
of a path while the range changed up to threefold, and the error at most doubled. They failed at once, by factors of hundreds, if the new point [mixed](wavelet-basis.md) other blocks than the old one. So kept predictors now also fix which blocks are mixed.

## The design

An evaluation that chooses predictors to keep is an *anchor*. Later ones leave out the least useful, as far as their budget allows. The check's terms steer that budget, so
pruning follows what is measured. A fit's first evaluation is an anchor with its usual budget, since many fits have only two or three evaluations. From the fourth on, an anchor takes 0.55 of its budget, to leave room for pruning.

The predictors are chosen again when the fit has moved too far, when the budget falls below the anchor's, or when the error that they leave is twice the budget.
A node that knows its predictors beforehand is sent only their near pairs. That saved 3 to 9% of all bytes on six nodes at 80,000 sites.

Every node must use the same predictors, and so must the heir of a lost one:

| Where they come from | |
|---|---|
| Each node caches its own, and a cold node chooses again at the anchor's model | By our estimate a cold patch costs twice a fresh one, and gangs and shares change at every evaluation. Not built. |
| The anchor is the nearest point of a fixed lattice of parameters | It needs no history, but has the same cost on a cold node, and lost in the earlier trial. |
| A neighbour's choice, translated, starts the search | It has no meaning on uneven sites. Not built. |
| In the anchor's answer, in the ledger | Built first. A record holds 1 MB, which is about 200,000 sites, and it is kept for ever. |
| **A file on three nodes, with its checksum in the ledger** | Chosen. It has a few bytes a site. Each node fetches it once. If all copies are lost, the fit chooses again. |

## What it came to

Points 2 to 11 of a stretch of an optimizer's path, on drawn cases of 30,000 sites. The first ratio is against the same program with a new fit for each point, and the second against 04f2766.
The limits for keeping were tightened twice while these ran, and the last case of swaths is the one that showed the need.

| Layout | Against a new fit | Against 04f2766 |
|---|---|---|
| uniform | 0.64, 0.82, 0.61 | 0.70, 0.85, 0.72 |
| cities | 0.72, 0.76, 0.82 | 0.82, 0.72, 0.92 |
| roads | 0.74, 0.75 | 0.32, 0.85 |
| swaths | 0.49, 0.59, 1.01 | 0.60, 0.65, 1.01 |
| raster | 0.39 | 0.53 |
| sphere | 0.79 | 0.91 |
| CO2 | 0.73 | 0.84 |
| **Geometric mean** | **0.69** | **0.72** |

No answer was further from that of 04f2766 than 0.08 of their two bounds.

## What went wrong

- **Where noise matters, kept predictors are fragile.** Their error grows with about the square of any gain in the ratio of signal to noise. A step of 0.2 in the smoothness made one bound 134 times the tolerance.
  So that gain counts towards the distance from the anchor. Early on a path, such a fit chooses afresh at nearly every point, and gains little. Some still miss, and take a second pass.
- Our first measure of that gain asked the Matérn for its correlation at distance zero, which seems to give no number. It then ignored the range and the smoothness. It now has a test.
- **In a layer the basis changes with the model,** and evaluations with kept predictors missed at four points of the first six. So layers keep none. Fixing that basis at the anchor [passed at two points of two](layers.md#as-built), and was not tried further.

## What is left

With kept predictors, generating entries is 15% of an evaluation, the far field's matrix products 13%, the expansions 12%, and the regressions' factors and traces about 15%.
Clearing pages, copying and hashing are 8% together. We changed none of these. An anchor's near pairs are all still made, since the level above needs them.
