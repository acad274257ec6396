# Whole paths

> Where a path's time goes; the budget and the probes are chosen at the new point; the dearest surfaces.

**Problem.** The main job is an optimizer's whole path of 100 to 150 points, and only stretches of six had been timed. We walked whole ones to find what the policy wastes.
**It wasted less than we had hoped: about a twentieth in the usual case.** The larger losses are rare evaluations that leave the multiscale method.

The machine was shared, and the same work varied by a quarter. So settings were compared by counts. *kflop* are the regressions' flops for each site, and a *miss* is a second pass or attempt.
The *modelled* cost is `12 + probes / 4 + (8 + kflop / 25)(1 + 1.7 s^0.7)` µs a site, where `s` is the share of blocks that searched, plus the misses. Its mean over six paths was within 8% of the time taken, so gains of that size are modelled, and not timed.

## Where the time went

At 007a1d86, on 24,000 sites, with seeds 11 and 12. The last sphere and slab were stopped after 116 points.

| | uniform | cities | roads | swaths | raster | sphere | CO2 | slab |
|---|---|---|---|---|---|---|---|---|
| µs a site | 40, 67 | 97, 61 | 35, 46 | 59, 60 | 62, 75 | 63, 116 | 80 | 90, 112 |
| the same, last 20 points | 33, 54 | 78, 56 | 31, 36 | 57, 48 | 54, 68 | 65, 92 | 83 | 94, 103 |
| % of the time in anchors | 8, 26 | 30, 5 | 23, 9 | 19, 28 | 24, 9 | 6, 10 | 13 | 5, 13 |

One point in 60 missed. A late point on 80,000 sites in the plane spent 41% on the covariances of cells, 29% on the far field, 13% on factors, weights and traces, 4.5% on `U` and the probes, 2% on the basis and 3% outside the tasks.
So fixed costs and fresh pages are not worth chasing, but for stations: at 100,000 rows a sixth of their time is outside the tasks.

`bench/institute.py --seed 11 --nodes 28 --seconds 36`, on a quiet machine with AVX2, gave the typical analyst 593, 616 and 660 evaluations an hour. ff42fc08 gave 434, 473 and 483.

*Wrong guess:* that half of a path moves by under 2%. The simplex goes along ridges, and its late steps are mostly 2 to 30% in some parameter. So we did not try to interpolate answers.

## What was changed

The first 50 points of six paths, which have most of the anchors. Modelled µs a site, and misses:

| | cities | swaths | raster | rough cities | smooth swaths | smooth raster | Geometric mean |
|---|---|---|---|---|---|---|---|
| before | 92, 0 | 70, 0 | 81, 1 | 60, 5 | 84, 1 | 111, 4 | 81.4 |
| the choice is made at the new point | 80, 0 | 61, 1 | 75, 3 | 63, 6 | 76, 4 | 131, 4 | 78.4 |
| and wider classes of losses, with kriging weights remade sooner | 81, 0 | 62, 2 | 76, 4 | 66, 8 | 75, 3 | 103, 4 | 76.1 |
| **those weights as before, and more care after long steps** | 86, 0 | 61, 2 | 77, 3 | 60, 4 | 76, 3 | 114, 3 | **77.0** |

**The choice is made at the new point.** An answer used to hand on a budget and a count of probes. Each later doubt then divided that budget, so an anchor's probes took 0.03 to 0.1 of the tolerance, and the tight budget itself called for more anchors.
Now it hands on the rank, the spike and the misfit that its check saw. The next evaluation prices each count of probes at its own tolerance. Nine times in ten the terms came to at most 1.25 times that forecast after a step of 0.1, and 1.9 times after one of 0.35.
Most wider misses followed a rise in the smoothness, which now counts as a long step.

**Losses have wider classes.** All above eight budgets were one class, in the order of their indices. After an anchor near a log-likelihood of zero, a block's tail therefore held its nearest predictors, and it doubled its list.
The smooth raster stayed at 2,500 kflop, and now has 1,200.

**A faint rise takes no anchor.** In cities the densest quarter of the sites called for anchors, where the signal was nil both before and after. By itself that took five paths from 66.6 to 65.3, and the cities from ten anchors to seven.

**The pivots' logarithms** were charged the rounding of a sum over 8,000 sites, and go through about 100 in a task. Near a log-likelihood of zero that had been a quarter of the tolerance. The gain in time was not measured.

## Evaluations that cost ten times the usual

We took four early points on each of 42 drawn datasets of 65,536 sites. Eight datasets had one that we stopped at 700 µs a site, and one more took the whole factor.

- **That one was a fault in the search.** A smooth quad was judged once, when it came in. On roads one gained nothing then, and took a large weight beside later predictors, so its details were never weighed. That block left 9,000 budgets, and the check had no bound.
  The search now looks again before it ends. The case went from 207 µs a site to 70, and twelve others changed by under 0.3% of their flops. An error of that kind is now also retried by regressions first.
- **Four were smooth fields in slabs with little noise,** of six slabs in all. One that we looked into takes 200 to 300 quads a block. **Not solved.**
- **Three had a smoothness over 2 and a nugget of about 1e-5 of the variance.** Rounding takes much of their tolerance, and their regressions leave up to three budgets. **Not solved.**
- **One was a smooth field with no nugget on roads,** far from its peak. Rounding alone misses by a thousand times. **Not solved.**

## What lost

The figures are kflop at the same error, on late points of eleven paths.

| | |
|---|---|
| Ranking by the loss given all other predictors, from a sketch of the inverse, and taking a tail's gain exactly (d527e54c) | From 7% fewer to 15% more. |
| Ranking them again at every point | Up to a tenth fewer on dear paths, and none on cheap ones. Every point would store its predictors on three nodes. |
| Three times the budget for upper levels | 6% more. |
| Mixing blocks up to five times the signal, or a fifth | 5% fewer, and 2% more. But a mixed block's covariances are dearer. |
| Kriging weights for smoother fields and looser budgets | No change. |
| Half as many anchors | 13% cheaper in cities, but two or three times the misses elsewhere, and 4% dearer in all. |

A regression's cost goes with the third root of its budget, and is half of an evaluation. So no tuning can gain much.

## Not built

- **Accepting a bound of up to 9e-9.** By that law it would gain about a tenth. The other half of 1e-8 is left for the rounding of a user's own reference, which a well-conditioned matrix does not need. But 5e-9 is what the documents promise.
- **Neighbours by their sites.** Cells are neighbours by their boxes and their centres, so a long thin cell may not be found from beside its end. On `drawn-4201-2` with 80,000 sites, that leaves one block 1,000 budgets, and costs a second pass.
- **Learning below 20,000 rows,** and the multiscale method for a fit of 3,000 to 6,000 stations. The whole factor takes 0.2 s there, and by our estimate kept predictors would take about half of that.
- **A floor on the error of kept predictors** (3fe2ca11, untested, and removed again). The tuning expects them to follow a halved budget, but no block searches for so little. On `strong` at 800,000 sites that cost a second pass and a new anchor. It was [built later](few-directions.md#the-tuning).
