# Differences go unsmoothed, with no sign

> An upgrade no longer stops the smoothing, and a quota that does gives a warning. Workers that make their own models stay apart.

Known as K14, from [two](../runs/review-of-own-optimizers.md) [reviews](../runs/review-of-differences.md). These are its causes, and what became of each.

| Cause | Now |
|---|---|
| Any node of another build | Mended. A request no longer holds its neighbours, so [any gang chooses them](../decisions/neighbours.md). Only a gang of 5f7bdd7f does not. `numbers/differences_are_not_smoothed_amid_an_upgrade` |
| Over 256 open fits on a node | It never mattered: the cache then reads the ledger. By reading |
| A log-likelihood near zero | No harm was found. With peaks at 0.01, 1, 10 and 100, on 700 and 1,500 sites, all 16 searches by L-BFGS-B reached them. Up to two thirds of the central steps were not moved, since those answers are more exact than the gradient |
| No gradient within the quota, or refusals on both sides | The point has `report.warning`, which Python and R pass on. A slope needs a second evaluation, which such a quota forbids. `memory/a_gradient_that_nobody_asked_for_takes_many_quotas` |
| Workers that each make their own model | **Stays,** with no sign. `clients/workers_that_make_their_own_models_get_noisy_differences` |

For the last, a key from the program and the data would give all those models one fit. That was designed, and dropped. Independent searches in a pool would wait for each other, spoil each other's predictors, and lose their bits.
And no worker could tell when to end that fit's loan. To smooth across fits would break the promise that a new fit's answer depends on nothing else. The manual says to send the model to the workers.

**Cost.** None beyond that of the design.

## Why separate models stay apart

With five workers and five points, each fit sees one point, so none can tell that a difference is being taken. A fix must change the *first* answer of every fit that a worker makes. That answer either depends on other fits or does not.

If it does, its bits depend on other workers' timing, which breaks the promise that the same points give the same bits. Two independent searches from one start send just the points that one search's workers do, so no rule tells them apart.

If it does not, all such answers must lie on one smooth function, to about 1e-9. Two ways were tried, with a new model for each point and steps of 1e-8. Errors are in standard deviations of the score, and the case allows 0.01. Times are seconds a point with its upload, from one run on two crowded cores.

| Answer | 1,500 sites | 4,000 | 8,000 |
|---|---|---|---|
| As now | 18, in 0.21 | 24, in 0.38 | 6.7, in 1.2 |
| The nearest point of a lattice with steps of 1e-5, moved by its gradient | 0.022, in 0.44 | 0.024, in 1.2 | not run |
| `precision="double"` | 7e-5, in 0.19 | 1e-5, in 0.66 | 2e-4, in 3.3 |

The lattice takes a gradient for every point, and still jumps between its cells. And it needs the same bits whatever came before, so a fit could learn nothing: at 25,000 sites, a point's answer as a fit's first and as its second differ by 1.6e-7, which is 16 in a slope.
Double precision works, but takes the whole factor, so it is out of reach for large data. As a default for small models in workers it would pass the case, leave the bug for all others, and give a pool other bits than a loop. So the manual offers it, and the bug stays open.

## One fit for a program's models, measured

The key from the program and the data was then built as a trial, on 1,500 sites. It moves the fault to programs that are right today.

| Errors of the slopes, as above | A fit for each model | One for all |
|---|---|---|
| Three workers share the steps of one search | 18 | 6e-6 |
| Two searches have a model each, and one sends 65 points while the other is between two of its own | 6e-6 | 12 |

A point looks for neighbours among the last 64 of its fit, and a pool of independent searches soon sends more than that. No window is long enough for a worker that is slow or paused.
