# Kept predictors check themselves

> Each block finds out how many kept predictors it needs; when a basis is kept; attempts that were wasted.

**Problem.** A fit [kept its predictors](kept-predictors.md) only while a guess from the parameters said that they would hold. Where noise matters that guess had to be timid. Over the first 60 points of a path on swaths, 41 chose
their predictors afresh, and on CO2 27 of 44. Layers chose at every point. And a rough field made its kriging weights, its rotations and its moments anew at every point.

The counts here are exact. Times are left out, since the machine was loaded twice over; [performance](../runs/results/earlier-figures.md) has those. Unless it says otherwise a case has 20,000 sites, and *kflop* are those of the regressions for each site.

## What a block can see

We forced one anchor's predictors on twenty points of a path, and looked for a number that follows `|F|^2`. A block's kept predictors come in order of usefulness. Its *tail* is the last eighth of them, and its weights give their losses for nothing.

| Case | `F²` over its budget, least to most | The tails' losses over `F²` |
|---|---|---|
| swaths, smoothness 2.2 | 0.5 to 75 | 0.4 to 1.9 |
| CO2 | 1 to 35 | 0.5 to 2.7 |
| a layer | 1.4 to 77 | 0.7 to 1.1 |
| strong | 0.7 to 39 | 0.4 to 2.5 |

The last four quads alone gave 0.1 to 113, since a few blocks end with one that matters much.

So a block starts with the predictors that the budget suggests, and takes more while its tail is over 1.5 budgets. If its list runs out, it searches on from there (`multiscale/src/regress/kept.rs`). If 3% of the blocks have searched, the answer stores the longer lists.
Those then serve both points, which suits a simplex that goes back and forth.

## What it cannot see

*Wrong guess:* that this would make new anchors needless. With them allowed only after a long drift, swaths reached 1,680 kflop where a new anchor had 280, and took four second passes in 40 points. The predictors were fine, but the
*basis* was not: which blocks are [mixed](wavelet-basis.md) depends on the ratio of signal to noise. In the plane, for a smoothness of 1.1 on 16,000 sites:

| Logarithm of that ratio | kflop, unmixed | Mixed |
|---|---|---|
| 3.9 | 1,230 | 2,549 |
| 1.6 | 858 | 1,651 |
| -0.7 | 831 | 828 |
| -3.0 | 1,326 | 528 |

So the policy measures how far that logarithm has moved, at the dataset's own spacings and only between -4 and 4. It adds up what the old basis is likely to have cost, with the searches and second passes that it did cost, and takes a new anchor once that equals the price of one.

*Another wrong guess:* that nothing changes below -4. There the lists are at their shortest, and their tails say little, while the error still grows with the square of the ratio. On one stretch of CO2 that took two second passes in six points, and was slower than choosing afresh.
So a rise counts at any faintness, and a long step does not take the fewest probes. The next table is from before that.

| Points 17 to 60 of a path | Anchors | Second passes | kflop |
|---|---|---|---|
| swaths | 8 | 0 | 348 |
| CO2 | 6 | 1 | 387 |
| a raster, smoothness 2.1 | 4 | 0 | 1,448 |

## Kriging weights

*Wrong guess:* that a rough surface could simply keep its anchor's weights, as a move of 10% had suggested. On `strong` that took 10 second passes in 44 points. Weights that were made for another nugget leave every block the same small dependence on distant data.
That adds up in few directions, and no tail shows it: the tails grew by a fifth while the probes' term grew ninefold. The term was about 0.2 tolerances plus four times the square of the change in the logarithm above, whatever the budget.

So a surface keeps its weights while that square is below 0.12 of the log-likelihood's size for each site. On many sites it is up to 0.35, since on a gang a new basis costs three times as much. A variance 35% larger added 0.1 to 0.5 tolerances on 25,000 to 400,000 sites. Beyond that it makes them again, and keeps its predictors. With a limit of 0.18 the same 44 points took 2 anchors and no second pass, at 525 kflop.
A layer always keeps its weights, since new ones put its variables in another order. With known noise the weights are kept too, but the scales and so the rotations follow the nugget: Lemma 25 limits them by the present noise.

Weights that are kept are worth having more often. We tried both bases on 26 cases of 16,000 sites:

| Sites, smoothness, logarithm of the ratio | Polynomials: kflop, the probes' term | Kriging weights |
|---|---|---|
| uniform, 0.4, 1.0 | 752, 0.37 | 478, 0.09 |
| uniform, 0.4, -0.6 | 511, 0.35 | 435, 0.11 |
| uniform, 0.7, 0.1 | 1,400, 0.19 | 819, 0.09 |
| cities, 0.5, 1.9 | 1,377, 0.48 | 1,183, 0.08 |
| swaths, 0.6, 0.5 | 1,580, 0.18 | 964, 0.08 |
| uniform, 0.7, -1.8 | 667, 0.30 | 653, 0.10 |
| uniform, 1.1, 1.6 | 858, 0.19 | 839, 0.50 |
| uniform, 1.8, 1.6 | 1,368, 0.07 | 1,717, 0.14 |

A rough field whose log-likelihood is below 0.7 a site now takes them from a logarithm of -1.3, where it took them from 2.3 unless that was below 0.1. With a looser budget they gain less than it costs to make them again. The old limit had cost one point of `strong` 3,563 kflop in place of about 700. Smooth fields still gain nothing. The limit for mixing in a layer was tried at three higher values on twelve layers, and stays.

## Attempts that were wasted

- **A cube** of 30,000 sites passed its trial of five blocks, left 20 budgets, missed in two passes, and was then tried with a smaller budget. Blocks at their limit in a solid leave several times what they guess, so the trial is stricter. And a solid that is beyond reach gives way at once.
- **A second pass** was hoped to lower the far field's rounding, which it cannot. A smooth field with no nugget took one for nothing.
- **A budget that has fallen** below 0.3 of the anchor's takes a new anchor. That happens when a fit ends where the log-likelihood is near zero.

## Tuning again

With cheaper pairs and factors, five times the budget saves only a tenth of the regressions' time, and a second pass makes an evaluation 2.2 to 2.9 times as long. So the tuning now aims at 0.62 of the tolerance and not 0.72, and takes fewer probes sooner: mostly 46, and 30 on many sites.
A gradient takes at least 46, for the sake of its information.

Of 60 first points of drawn surfaces with 24,000 sites, all passed at the first attempt, and four measured again. The median bound was a quarter of the tolerance. That was with 1.8 times the old first budget, which had a price in that tail: one set of roads with 50,000 sites went from 0.78 tolerances to 1.87, and so to a second pass and a third more memory.
At 1.25 times those passed, but towns on the sphere still went from 0.35 to 1.02, with an `|F|^2` that pruning did not change: it seems that a few blocks end their search too soon. So a first point has about its old budget again, and the narrower margin goes to fewer probes at later ones.

## What is left

- **A smooth field with no nugget** is bounded by rounding, and not by its factor. With a smoothness of 1.5 the first attempt misses by 3 to 6 in the far field's rounding, and the second takes every entry. A fit remembers that, but the pilot does not foresee it.
- **Space and time on the sphere** has no far field and no expansions. CO2 on 51,000 rows takes three evaluations and no retry, so no policy can help it. Two thirds of one were the derivatives' traces and forms, by every entry.
- **A smooth field in a layer** changes its ratio of signal to noise so fast with the smoothness that most early points are anchors.
- **Second passes** still come at about one early point in ten where weights are kept on uneven sites. The tuning reads one evaluation, and swings between 0.3 and 0.9 of the tolerance.
- Each node still reads all the predictors. Beyond four million sites they should go with the stored form's chunks.

The limit for a solid is in budgets, and was set while a first budget was 1.7 times looser. When that went back, 5,000 sites in space and time gave way that had passed. The limit is now 1.7 times higher, so the same in absolute terms.
