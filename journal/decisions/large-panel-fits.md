# Fitting large panels

> Knots between the modes, sampled cells, a draft for the start, and 800,000 stations.

Times are core-seconds from single runs with the `quick` profile and `CHOLLA_KERNELS=avx2`, on 32 cores with a load of 30 to 120. They vary by a third. Panels have 20,000 stations and 24 times, with a tenth missing, unless it says otherwise.

## The problem

[The method](large-panels.md) needed five to seven evaluations for a fit, and the aim was 1,200 core-seconds in all. 800,000 stations were refused.

## What each change gained

| Change | Measured on | Before | After |
|---|---|---|---|
| knots between the modes (Lemma 61), and traces from half a matrix: f43969c6 | the daily case, with its gradient | 173; 4.9 GiB | 152 to 160; 4.0 GiB |
| a large cell's moments from a sample of its stations: 2d3324ef | the defect `\|F\|²` there. Its time was not taken by itself | 0.056 | 0.059 |
| cubic moments for `U` | the first round, on 5,000 smooth stations | 18; 809 variables | 11; 552 |
| inverses only among the stations that have gaps | the flops of a knot in the smooth case, counted | 3.4e9 | 1.5e9 |

Whole fits, with their checked evaluations:

| Start | daily | towns | hourly | hourly in towns | smooth |
|---|---|---|---|---|---|
| a sample of 80 stations, at 3b9f3e80 | 905; 5 | | | | |
| two drafts, and all of the above | 306; 2 | 301; 2 | 567; 3 | | 762; 2 |
| a third draft | | | | | 765; 2 |
| and the same probes of the traces at every point | 206; 1 |  | 868; 4 | 624; 2 | 857; 2 |

**Knots.** We had planned on the product of `|λ − μ|/(λ + μ)`. Chebyshev's and Markov's rational function gives the same product of the roots, which needs a third fewer knots. `U` takes 5 to 7, and `H` 10 to 13.
We expected far more of them than an eighth. But in the daily case the far field was 53 of the remaining 150, the entries 26, and applying the factors 25.

**Sampled cells** replace the interpolation of huge cells, and its lemma. Any orthonormal weights will do for the check. A sample's moments are noisier, so a cell is also split where that noise matters.

**A draft** is the same rounds without the check, run by the fit's driver. Its information is the *average information*, whose one probe is the solution for the values.
Unchecked evaluations on the gang would have needed a new kind of answer in the ledger. Beyond a million rows a draft takes patches of the stations, which no test covers.

## What failed

- **A draft's values are too rough to climb on,** since its windows change from point to point. Good steps were rejected three times running. A short step's gain is now taken from its two gradients.
- **Quartic moments** gave 503 variables for 552, and no time. For the gaps' windows even cubic ones gained nothing: those are mostly the halo.
- **Blocks of 78 stations** for `U` were no quicker than 156 beyond the noise, and had a fifth more parcels.
- **Seven fits in a row timed out.** The far field had begun to keep moments in its operator, and our batches share one. The check refused every attempt, with `|F|²` at 3e6. At 5,000 stations nothing showed.

## 800,000 stations

The question was whether they get a checked evaluation at the first attempt, in eight times the core-seconds and the memory of 100,000.

They got one on 25 machines of 8 cores and 32 GiB, with AVX-512, at 8be71129 with blocks of up to 128 stations. Its bound was 0.26 tolerances. Twenty machines were too few for the forecast.

| Stations | Core-seconds of tasks | For a station | Of that, the windows and `U` | Parcels |
|---|---|---|---|---|
| 20,000 | 96 | 4.8 ms | 1.1 ms | 3.5 GB |
| 100,000 | 591 | 5.9 ms | 1.8 ms | 20 GB |
| 800,000 | 9,612 | 12 ms | 5.5 ms | 182 GB |

So memory is about linear, and **time is not.** The defect's budget has a cap, so a window of `U` grew from 646 variables to 828, while the probes' term fell to 0.035 tolerances. Only the excess needs that cap.

The 19 GB a node that we could not explain were 11.5 for the whole vectors that eight tasks have in hand, and the rest for the rows themselves.

Most nodes peaked at 13 to 18 GiB. The one with all the steps of the solution had 27.4, which was its limit. Those steps now go to each node in turn; that has not run at this size.

## What is open

- Where the range is longer than the map, the information's 12 probes scatter too much, and the search repeats whole evaluations for the standard errors: three in the hourly case. A further probe would cost 1.4, and an evaluation costs 180.
- The solution's steps are one task each. They took 300 of those 513 seconds, while 199 cores were idle.
- The far field takes 5,000 multiply-adds for a site and a vector, and half as many at a tolerance of 1e-4. A compressed matrix, whose error 30 probes would measure, should take a third of that.
- There are still no draws, and so no regions or periods.
