# The multiscale method

> A sparse inverse factor in a wavelet basis, checked to second order.

**Problem.** Twelve analysts got 1.7 times the baseline, with every worker busy. An evaluation at 800,000 sites moved
1.7 TB, and took 223 s of 225 machines. A fit of the CO2 data never finished, because under a large nugget the factor is
nearly dense. No kernel was going to mend those.

## The idea

The check of a tile factor must find `tr F` by probes, so its error is of *first* order: `|F|` has to be below about 1e-5.
For a sparse *inverse* factor, whose columns are regressions on earlier variables, `tr F` is zero by construction and can be
computed exactly. The error is then `|F|^2 / 2`, and the probes need only measure that. `|F|` may be 1e-2. This is Vecchia's
approximation, made accurate enough to keep the promise and then checked against every entry of the matrix ([check](check.md)).

What is left is work in proportion to `n`, and two passes over the matrix that keep and send none of it.

## Which variables to regress on

NumPy, 16,000 sites or so, sampled blocks against a dense factor. Figures are `|F|^2 / n`; about 2e-9 is needed. An *oracle*
picks the variables with the largest true coefficients.

| Variables | Picked by | Predictors | medium | strong | cities |
|---|---|---|---|---|---|
| sites, coarse to fine | distance | 800 | 1e-8 | 1e-7 | 6e-9 |
| | oracle | 800 | 9e-10 | 2e-8 | 9e-10 |
| wavelets of all levels | distance and size | 800 | 3e-9 | | 1e-7 |
| | marginal correlation | 800 | 2e-9 | | 2e-7 |
| wavelets of one level (the finest) | the best of nine rules | 800 | 1e-9 | | 1e-7 |
| | oracle | 400 | 1e-10 | | 1e-8 |
| | **greedily, by residual covariance** | 390 to 430 | 1e-9 | 3e-9 | 8e-10 |
| | by neighbours' coefficients | 460 to 510 | 2e-9 | 3e-9 | 2e-9 |

A regression costs the cube of its predictors. Plain sites need twice as many, and ever more as the nugget grows: a far site is a
noisy witness, where a cell's mean is not. Cells of 16 with 4 smooth variables beat 32 with 8 and 64 with 16.

*Wrong guess:* that geometry would do, as it does for ordering. For wavelets on uneven sites every rule was a hundred times worse than the
oracle or more. Growing each set from the numbers also finds its size, so there is no pilot for that.

## Remembering the predictors lost

A fit evaluates nearby points again and again, so I expected to choose once and reuse. Commit b884374 chooses for the nearest
model on a lattice of parameters, which keeps the bits independent of history. Microseconds of regression a site, 16,000 sites,
16 points within a factor 1.5 of the truth, side by side on a shared Xeon, on the finest lattice tried:

| | medium | strong | cities | Second attempts |
|---|---|---|---|---|
| remembered | 65 | 127 | 70 | 4 of 48 |
| chosen for a new lattice point (a third of the time) | 133 | 286 | 186 | |
| **chosen afresh every time** | 74 | 146 | 100 | 2 of 48 |

Predictors chosen for half the range leave seven times the error, so remembered ones need slack, and the slack costs what the
choosing did. The choosing shares the factor and the generated entries with the regression itself.

## What went wrong

- **Adding up the candidates' gains** overstated what was left, by a factor that varied with the case. One took 1,100 µs a site.
  Each round now measures how much of its forecast came true, and candidates that gain next to nothing are dropped.
- **With a long range every block misses the same thing.** `F` then has a few large eigenvalues, and the check's margin on Argo was
  9 times `|F|^2` where it is usually 1.5. Offering each block some far *landmark* cells cured it, and a second attempt with it.
  [They have since gone](regressions.md#choosing-predictors).
- **A lost product of two distant spans passed the check,** 2.2e-7 off. Review found it; see [check](check.md).
- **Charging rounding in `z` as if it lined up with the data** sent a zero-mean fit of CO2 to the whole factor.
- **Dealing patches round the gang** left the upper levels' few dear patches on a few nodes: 11.7 s against a mean of 4.2 at
  800,000 sites on 64 machines. Each node now has a stretch of each level (8.8 against 4.5), which also halved the bytes at 150,000 on 16.

## What it costs

One thread of the shared Xeon, µs a site, taken minutes apart: 84, 154, 256 and 173 for medium 8,000, cities 16,000, strong 24,000 and
medium 40,000. The whole factor took 186, 219, 885 and 426. [scale](../runs/scale.md) has the gangs.

Up to about 50,000 sites the regressions are most of it, and above that the two passes. It gains least on smooth fields, since the
details cancel only planes: smoothness 2.5 took 800 to 1,200 µs a site at 16,000. Near a log-likelihood of zero, on an
ill-conditioned matrix, or where a block would need over 1,280 predictors, it gives way to the whole factor. Prediction always uses that.

## Paying for the second witness

The profile is flat. At 16,000 sites with the AVX2 kernels: the regressions' factors 16%, generating 13%, the products 13%, the trace 7%, weighing
candidates 7%, the weights 6%, and nothing else above 5%. So only small things were left.

- Quads are transposed without a branch, and fetched a row ahead. The trace went from 6.8% to 5.0%, and the weighing from 6.6% to 5.3%.
- Candidates are weighed by four sums, which had been solved for in a panel of sixteen. The solves went from 6.4% to 5.6%.
- A patch's weights are copied once instead of three times, and a pair of cells is looked up in four bytes instead of eight. Neither was timed alone.

Then each constant was varied, on a Zen 3 with 16 processes, taking turns within each process on the same points. The figures are times against the
mean of their batch, in three runs of 24 points (medium) and of 8 (cities). Two settings that do not differ at 16,000 sites differed by up to 14% there.

| | medium 8,000 | cities 16,000 | Widest bound |
|---|---|---|---|
| *First batch:* 16 quads of details unasked (**chosen**) | 1.03, 1.02, 1.02 | 0.97, 1.02, 1.07 | 2.5e-9 |
| 24, as before | 1.03, 1.01, 1.03 | 1.00, 1.05, 1.01 | 4.8e-9 |
| 8 | 1.01, 1.03, 1.04 | 1.09, 1.02, 1.04 | 3.2e-9 |
| 1.6 times the budget | 0.97, 0.98, 0.98 | 1.01, 0.95, 0.94 | 4.5e-9 |
| dropping candidates 3 times as readily | 0.97, 0.99, 0.97 | 1.01, 0.98, 1.03 | 3.0e-9 |
| 8 times | 1.00, 0.95, 0.96 | 0.92, 0.93, 0.91 | 4 second attempts |
| patches twice as large | 1.01, 1.01, 1.01 | 0.97, 1.01, 0.99 | 2.5e-9 |
| coarse tiles of 128 | 1.00, 1.04, 1.00 | 1.04, 1.03, 1.00 | 2.7e-9 |
| *Second batch:* rounds of 16, as before | 0.99, 0.97, 0.99 | 1.07, 0.99, 0.98 | 2.8e-9 |
| rounds of 12 (**chosen**) | 0.97, 0.97, 1.00 | 0.95, 0.98, 0.97 | 3.0e-9 |
| rounds of 24 | 1.04, 1.04, 1.04 | 1.08, 1.08, 1.03 | 2.6e-9 |
| following only gains of 0.4 budgets | 0.96, 0.97, 0.95 | 0.98, 1.05, 0.96 | 3.4e-9 |
| two levels at 8,000 sites | 1.06, 1.07, 1.06 | the same setting | 3.3e-9 |

*Wrong guess:* that the unused two thirds of the tolerance was worth much. 1.6 times the budget saves 5%, and a second attempt costs more than 100%.

`bench/analysts.py --seconds 35 --warmup 10 --verify 1 --seed 701`, and so on, alternating; evaluations an hour:

| | Before the second witness (d1e7255) | After | Second attempts, before and after |
|---|---|---|---|
| with 1.25 times the budget | 24,652, 22,520, 24,784 | 23,344, 26,202, 29,515 | none; 0.8 to 1.0% |
| **with the budget as it was** (3a9e26f) | 31,541, 26,738, 25,368, 29,617 | 32,189, 33,197, 25,813, 25,503 | 0 to 0.7%; 0 to 1.2% |

The medians are 1.06 and 1.03 times those before, which is within the noise. So the check has been paid for, and no gain beyond that is shown.

## When to give way

At first it was tried three times, and the whole factor then began from the pilot's guess again. A log-likelihood of 1 at 20,000 sites
took five attempts and 13.4 s, against 7.5 s in all double. Now it is tried again only if the budget need shrink by less than 30, or `n / 200` if
that is more, since the whole factor's cost grows faster. It hands on the log-likelihood that it measured, and goes straight to all double
if rounding alone would use up the tolerance. [The runs](../runs/results/one-machine.md).

The whole factor may not fit where this method does, so the optimizer now goes round a point that is `too_large`.

## Not built

- *Regressions in single.* By our estimate the rounding would have used up the budget. They were [built later](regressions.md).
- *Fifteen probes.* They would halve the products, and need about seven times the accuracy.
