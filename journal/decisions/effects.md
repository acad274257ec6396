# Random effects, and leaving out whole sites

> Random effects as a ridge on the mean's vectors; leaving out whole sites from one factor.

All times are core-seconds from single runs, on a busy machine, with the `quick` profile.

## The problem

In `spacetime`, nothing lasts at a station. So a year's errors seem to cancel, and a row that is left out is predicted from its own station's other days.
`bench/annual_means.py` holds out a fifth of the stations of `pm10_germany` at a time, after

    cholla fit pm10_germany.csv --covariance spacetime --time day --covariates altitude --json

| | Without effects | With them, now the default |
|---|---|---|
| log-likelihood | −73,838.0 | −72,096.7 |
| annual means inside their 95% intervals | 10 of 69 | 66 of 69 |
| their stated error, and their true one | 0.17 and 2.37 | 2.50 and 2.55 |
| standard error of the slope on altitude | 0.00019 | 0.00115 |
| the fit's time | 64 | 113 |

## A regression with a ridge

The levels' indicators are solved for beside the mean's terms, and integrated out as REML does with those (Lemma 30).
So the matrix, its factor and its far field never hear of effects, both methods have them at once, and a model without them keeps its bits.
In the entries they would spoil the multiscale basis: scattered groups need twice the predictors that a block may have.

The price is a vector for each level, and sums for each pair of levels on each span. A log-likelihood with its gradient took:

| Stations × times | Without effects | With them |
|---|---|---|
| 200 × 48 | 18, 0.9 GB | 35, 1.7 GB |
| 500 × 24 | 9 | 125, 10 GB |

Hence the limit of 500 levels. The check had three costs that grew faster still:

- A bound for each pair of directions took the fourth power of the levels. The levels' directions are now pooled into twelve.
- Forms in double-double take the third power. `wide_form` vectorizes them, and passes over the zeros of the triangular basis.
- The second pass added up the errors of all vectors, and then failed. The worst of them is enough.

In the warm start a level spans many blocks, so the indicators are whitened there too, and integrated out of the sums.
With few rows, effects can hide the higher peak of a lasting field, so a small survey also climbs from the peaks without them.

## Leaving out whole sites

The exact answer needs each site's block of the inverse, which the sparse factor does not give. Instead each station is kriged by a regression that passes over its
own site, and corrected by the solutions of all the data. The mean and the effects are then fitted again from a Gram matrix less that site's part (Lemma 32).

Against dense algebra on 5,904 rows of PM10, with ranges in time of 1 and 40 days, the means were off by at most 0.085 standard errors, and 0.004 in the root mean square.
The variances were within 0.5%. Refining by the probes' bound, and not by their estimate, made those ten times smaller, but took longer.
On all of PM10 that stricter version took 127, against 293 for 69 folds. The RMSE is 5.61 by site, with a coverage of 95.0%, and 4.78 by row.

## What is open

- Predictions by site have no proved bound, and take a factor of their own beside that of the single rows.
- The shell, Python and R still each compute their own folds and scores.
- There is one set of effects: no slopes, and no crossed terms. Those would be further vectors, with a ridge for each set.

## The forecast of memory

It was too low by up to 2.7 times, for two reasons. Each tile of a gradient announces forms among all the vectors, and those are kept to the end. And in space and time the product takes every entry, where the forecast assumed the far field.
Both are now counted, for the levels' vectors only. In MiB, with the gradient, on one node of four threads, whose further workspaces take about 400 that are set aside apart:

| Stations × times | Method | Old forecast | New | Resident |
|---|---|---|---|---|
| 250 × 24 | whole | 957 | 3,028 | 2,335 |
| 500 × 8 | whole | 1,285 | 4,544 | 3,431 |
| 250 × 48 | multiscale | 744 | 1,505 | 1,988, or 1,426 on one thread |
| 500 × 24 | multiscale | 1,654 | 3,503 | 3,962 |
| 100 × 400 | multiscale | 1,010 | 1,767 | 1,912 |

A lone node now [drops each sum once it has been added](../bugs/sums-kept-to-the-end.md). [`network`](network.md) has a station's effect in its state, and takes 330 for 500 × 24.
