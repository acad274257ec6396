# Errors that gather in few directions

> Predictors across gaps; which fields get kriging weights, and which are mixed; weights with vanishing moments, which lost.

**Problem.** On [whole paths](whole-paths.md), the dear points had one thing in common. The effective rank of `F^2` was 40 to 400, where even sites give 2,000. That calls for more probes, a tighter budget, or a second pass, which doubles the time and the memory.
We wrote out each block's rows of `Fg`, and took their singular vectors. There were three causes: a few blocks at the edge of a gap, the wrong basis, and a tuning that expected too much of kept predictors.

The machine was loaded two to four times over, and the same work varied by up to a half. So settings were compared by counts, which are exact. *kflop* are the regressions' flops for each site, and the *term* is the probes' share of the tolerance, with 62 probes.
*Equal kflop* are scaled to a term of 0.1, by the third root. `24-3` is `drawn-24-3` of `bench/workload`, within 3% of its own parameters. Each table has one change, but margins were narrowed between them, so terms compare only within a table.

## Across gaps

A cell's neighbours are among its 96 nearest, and at the edge of a wide swath those are all in that swath. Eight blocks of `24-3` left 50 to 100 budgets each, and guessed about 1. The tuning took that for regressions at their limit, so **every point took a second pass.**

Before its search ends, a block now weighs the nearest cell in each direction in which it has no neighbour (`regress/gaps.rs`, 10125d32). It finds those through its ancestors' neighbours, so nothing that is stored has changed. A block among even sites finds none.

| 50,000 sites | kflop | `F²` in budgets | Rank | Term |
|---|---|---|---|---|
| swaths `24-3` | 806, 821 | 2.65, 1.18 | 37, 841 | 2.57, **0.19** |
| swaths `22-3` | 477, 484 | 1.58, 1.23 | 142, 453 | 0.75, **0.32** |
| roads `23-2` | 217, 217 | 0.55, 0.53 | 595, 772 | 0.11, 0.09 |

Five other cases did not change. Only the two finest levels do this, since above them a node is sent just the cells within some hops.

## Kriging weights for more rough fields

*Wrong guess,* [earlier](self-checking-predictors.md#kriging-weights): that they do not pay with a loose budget. What matters is the range beside the budget. Equal kflop on 40,000 sites:

| Case | Smoothness | Logarithm of signal over noise | Range in grains | Log-likelihood's size | Polynomials | Kriging weights |
|---|---|---|---|---|---|---|
| swaths `32-3` | 0.45 | -2.4 | 157 | 3.1 | 768 | **197** |
| uniform `31-0` | 0.46 | 0.2 | 14 | 0.5 | 591 | **309** |
| raster `26-4` | 0.31 | -0.7 | 11 | 1.0 | 378 | **199** |
| raster `28-4` | 0.32 | -2.2 | 35 | 2.6 | 313 | **215** |
| roads `23-2` | 0.31 | -2.5 | 678 | 2.0 | 244 | **166** |
| swaths `29-3` | 0.50 | -3.2 | 28 | 1.6 | **251** | 174 |
| cities `22-1` | 0.45 | -1.3 | 38 | 3.8 | 308 | 359 |
| CO2 | 0.49 | -3.3 | 9 | 2.6 | **207** | 204 |
| cities `29-1` | 0.99 | 1.0 | 31 | 2.2 | **817** | 1,110 |
| swaths `23-3` | 1.15 | -1.5 | 40 | 1.0 | **666** | 1,449 |

Bold is what a fit now takes: the weights, if the range is ten grains for each unit of size (b5dae3af). `22-1` is on the limit. Of the first five, only `31-0` had them before.

On a surface the weights for the mean now come first among the sixteen. That took `strong` from a rank of 490 to 2,144 and from 570 equal kflop to 400, swaths `21-3` from 562 to 397, and roads `29-2` from 379 to 301. Two cases did not change. In layers it was no better.

## Mixed blocks

**A smooth field is mixed up to five times the old ratio** of signal to noise (fe344715). Equal kflop at a fit's third point, on 32,000 sites:

| Ratio | `21-6` | `23-1` | `22-0` | `25-6` | `30-6` | `23-3` | `32-4` | `25-1`, smoothness 1.02 |
|---|---|---|---|---|---|---|---|---|
| 0.05 | 718 | 516 | 489 | 490 | 868 | 897 | 749 | 1,144 |
| 0.2 | 607 | 342 | 321 | 445 | 591 | 897 | 749 | **1,101** |
| 1 | **446** | **328** | **324** | **405** | **583** | **550** | **718** | 1,196 |
| 4 | 447 | 348 | 357 | 408 | 617 | 572 | 605 | 1,337 |

It has a price near a log-likelihood of zero. On one such case, a rise in the signal then made 42% of the blocks search, where 12% had.

**A search offers a mixed block's details later** (d570a49c). It used to take twelve quads of them unasked, and to weigh all of any block whose mean was of use. Now only a gain in the higher half of the smooth quads does that.
On eight cases the covariances of candidates fell by 43%, and the equal kflop by 20%. The time of an anchor did not fall by more than the noise, since most of it goes on pairs that the next level wants anyway.

## The tuning

**A floor** (786194d2). Blocks search only if their tail has grown, so kept predictors do not follow a budget below their own: on `22-3` a third of it left 0.88 of the error. The tuning expected less, took fewer probes, and missed.
With the floor, five points 1% apart of `strong` at 800,000 sites took one anchor and no second pass.

**Less caution** (217fc66f). Early points took 126 probes for a fifth of the tolerance. Means over 30 early points of four paths on 20,000 sites, one run each:

| | µs a site | kflop | Probes | Anchors | Misses |
|---|---|---|---|---|---|
| before | 63.5 | 305 | 57 | 13.8 | 1.0 |
| **less caution** | 59.1 | 296 | 48 | 11.2 | 1.0 |
| and only moves that make blocks harder count towards an anchor (1e609451) | 59.3 | 292 | 46 | 11.8 | 0.5 |

*Wrong guess:* that lists for a simplex's hardest corner would serve the others. A rise in the signal is harder for mixed blocks and a fall for the others, and the levels have both.

**A first point of over 200,000 sites on a surface takes 46 probes,** with the budget that 62 had (c27811e5). That is a quarter fewer vectors. It was not timed by itself.

## A layer's stale weights

A layer keeps its anchor's kriging weights. On `28-7` nearly every point missed once the logarithm of signal over noise had moved by 0.45, with a rank of 14 to 150. Those second passes were why slabs needed more memory than at ff42fc08.
A layer now takes a new anchor beyond a drift of 0.4 (ac08f158). Twenty early points on 20,000 sites, as µs a site, anchors and misses, in single runs:

| A new anchor | `22-7` | `28-7` | `30-7` |
|---|---|---|---|
| as on a surface | 158, 9, 3 | 161, 11, 7 | 125, 8, 1 |
| also after a rise in the smoothness (ec707c29) | 172, 13, 3 | 177, 12, 7 | 129, 11, 0 |
| **beyond that drift** | 164, 18, 0 | 146, 18, 0 | 145, 16, 0 |

So it gains no time, and costs a sixth where the weights would have held. It is there for the memory: `28-7` went from 1,900 MB to 450. The slabs of `bench/paths.py --sites 40000 --points 6` with the seeds 84621 and 84622 went from 870 and 1,110 MB to 500 and 560, where ff42fc08 takes 800 and 1,000.
Weights that are made again in the order of the old ones might keep the predictors too. That was not tried.

## What lost

**Weights whose moments vanish** (443e26ab). The largest directions of a rough field looked like its two slopes. So we corrected each block's weights, by the least change, until they did not see polynomials up to the second degree.
That raised `|F|^2` over twenty thousand times on two cases. Our explanation is that at any edge of the sites the exact weights have large moments. With the correction held to a few budgets, the rank of `24-0` rose from 262 to 412, but so did `|F|^2`, and the term stayed at 0.37.

| | |
|---|---|
| A mixed block's details one panel at a time | `F²` rose 30 to 10,000 times in three cases of six. |
| An unmixed cell's details only if its last smooth variables gain | 8 to 17% fewer covariances, and 3 to 21% more equal kflop. |
| Kriging weights from 192 sites and not 320 | A fifth of their flops, but 450 to 540 kflop in place of 340 on even sites in noise. |
| Mixing ten times as much in layers | 12% more equal kflop. |
| Three times the first budget in layers | A quarter fewer flops at that one point, but half of the tolerance, and more probes at the next in three cases of four. |
| The multiscale method for a fit of 2,100, 4,100, 4,500 and 5,300 stations | 1.4, 1.0, 1.4 and 0.73 of the whole factor's time. One more level changed little. |

## What it came to

`bench/paths.py --against` ff42fc08, with those options, ran once for a `quick` build of about ce8ef354, which has that day's work on pairs and the far field too. The gains were 1.89 and 1.85 as geometric means, and all 252 answers agreed. **The target is 2.5.**
Stations gained 1.08 and 1.00, and took 150 MB against 130.

## Not solved

**A very smooth field in a thick layer.** `26-7` at 50,000 sites leaves 22 budgets at a rank of 15, and takes ten times the usual time. In `24-7` the finest blocks see nothing left to gain, yet all miss the same distant data.
We suspect the mixing. It takes eight variables of each cell, and in space there are ten monomials up to the second degree. Mixing twelve was not tried.

**A model far smoother than its data** misses in the far field's fine operator. A tighter second attempt does not lower that term, and only the third takes every entry.

**Early on a path, a third to a half of the points are anchors,** and each costs about twice a later point. The simplex changes the ratio of signal to noise by more than `e` at most of those steps.
