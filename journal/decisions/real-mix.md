# The kernels on a real evaluation

> The products, alone and in an evaluation. It concerns the whole tile factor.

Of the whole tile factor, when its check still had 63 probes.

**Problem.** With scouting, the updates are no longer most of the work. `perf` on the medium case at 25,600 sites gave
the products of the sweeps and the check 31% of all samples, the updates 28%, generation 12% and the solves 9%. Clearing,
copying and passes over tiles took 14%. For cities at 40,000 the check alone took over 40% of the time.

**How it was measured.** On the shared Xeon VM, at a load of 30 to 90, one binary took from 22 to 29 ns an entry in
consecutive runs. So old and new ran *at once, pinned to one core*, and we counted the user-mode samples of the worker
(`perf record -F 1000`, mean of two evaluations). They spoil each other's caches, so only the ratio means anything.

| Case | Before | After | Saved | Three more pairs, two workers on four cores |
|---|---|---|---|---|
| medium, 25,600 | 9,263 | 8,108 | 12% | 6, 10, 14% |
| cities, 40,000 | 17,823 | 16,146 | 9% | 14, 16, 17% |
| strong, 12,000 | 3,149 | 2,938 | 7% | 8, 23, 25% |
| medium, 25,600, AVX2 updates | 17,175 | 15,714 | 9% | |
| cities, 12,000, smoothness 2.5, nugget 1e-6 | 9,204 | 8,774 | 5% | |
| medium, 12,000, all double | 12,133 | 11,856 | 2% | |

In each pair the log-likelihood agreed to six decimals and the bound to two digits. The last column is mostly noise:
measured that way, one pair of the smooth case showed the new code 43% *slower*. Nothing was measured on AMD.

## What won

Times are medians in microseconds, for a tile of 256. The multiply-adds of a 64-row product alone take 91.

- **The check multiplies each panel of the matrix as it is generated.** The tile used to be cleared, written, flushed and
  copied. The next block of vectors is fetched meanwhile, which took the product from 107 to 97.
- **Small tiles are solved in single**: 115 against 206. Substitution errs by about the roundoff times `|X| |L'|`, which
  is the size of the tile unless there is cancellation. So the tile's norm chooses single, the result's norms confirm
  it, and otherwise the tile is solved again in double. On four cases a share of 0.2 budgets moved one bound, from 1.6e-9
  to 1.7e-9, and 0.05 moved none; we took 0.1. Norms and narrowing from singles add 10 to 13.
- **Up to three rows** are multiplied along the other operand, and not as a padded panel: 15 against 30 for bfloat16.
- **A sample's rows** are gathered in one loop for each format: 8 against 26 for bfloat16.

## What lost

- **Three bfloat16 products on AMX**, of the high and low halves of binary16 terms and of the smaller singles. It worked
  and left the bound alone. Eight cold terms of two strips went from 482 to 290 (binary16) and from 511 to 374 (single).
  But in three runs of the medium case it saved 1 to 12% of the updates, and -6 to 5% of the whole: splitting is not
  overlapped, and the unit waits for the cache. It needed a new rung and a flag on every term, for one maker's CPUs. Removed.
- **Sharing the generator's loads** of coefficients among four or eight vectors: 61 and 57, against 53 without.
- **Tiles of 128** cut the double updates from 1.09 to 0.78% of a dense factor's, but scouts cost three times as much and
  the total was the same. So we did not try a precision for each band of rows.

## Not built

- **Sweeps in single over 16-bit tiles**, for perhaps 4%. The bound holds for any *fixed* factor. Rounding in a sweep acts
  like a factor that changes with each probe and between the two solves, and enters the trace at first order. We could
  not bound that without the condition number, so the sweeps stay in double.
- **Half of the check**, the largest saving in sight. `G'FG = X' Sigma X - G'G` needs only the lower triangle of `Sigma`,
  and no third solve: we estimate 2.6 ns an entry in place of 7.4. `|F|` would come from the off-diagonal entries of that
  small matrix. For an `F` of rank one their margin is about 5.6 where the present one is 2.36, and we have no proof that
  rank one is the worst case. A budget that much tighter measured 14 to 20% more updates and 9% more memory, which leaves a
  gain of perhaps 15 to 20%. The check would also need another way to see damage to its own sweeps.

The double products now run near the rate of bare multiply-adds. What is left to gain is in doing fewer of them.
