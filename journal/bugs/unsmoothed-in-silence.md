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
