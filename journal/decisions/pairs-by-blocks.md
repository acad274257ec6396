# Pairs by blocks, and their roofline

> The pairs of two blocks together, finest patches first, and the roofline of the pairs; why they did not halve.

**Problem.** A late point in the plane spent 41% on the covariances of cells, and 13% on factors, weights and traces. The aim was to halve the two, and to make the gradient's traces three times cheaper.

**Both aims were missed by far.** An evaluation became about 1.1 times cheaper. We had blamed bookkeeping and repeated work, and much of that went. The rest is arithmetic, which no setting that we tried would lower.

The machine was a Zen 5 with one to four runnable threads for each core. One kernel's time moved by up to three times, and one evaluation's by a third. So designs were compared by a *modelled* cost, in µs a site.
That is the counts of entries, rotations, series and stored bytes, each times about the best time of its kernel alone. Cases are named by layout and seed, as in `bench/paths.py`, and have 50,000 sites.

## The roofline

A warm point of `uniform` 12, which is not mixed, with AVX-512. For each 64 sites it reads 282 pairs of the finest level, 21 near pairs above it, and 79 far ones, whose mean order is 13. The counts include the witnesses.
The peak is 100 Gflop/s in double and 0.45 ns for an entry. The last row's first two times are [from before](regression-kernels.md).

| µs a site | Work for a site | At the peak | Kernels alone | In place, before | In place, after |
|---|---|---|---|---|---|
| entries | 4,600 | 2.1 | 2.1 | 3.0 | 3.0 |
| rotations, and their norms | 140 kflop | 1.4 | 1.9 | 2.2 | 2.3 |
| series, with planning and bounds | 90 kflop | 0.9 | 2.4 | 4.6 | 3.6 |
| storing, finding, auditing and the rest | 5.9 kB written | 0.2 | | 5.8 | 4.5 |
| **pairs** | | **4.6** | **7.0** | **15.6** | **13.4** |
| factors, weights and traces | | 3.7 | 5.1 | 8.0 | 8.2 |

The last column had three times the load, one dear point among its six, and other changes to the policy. In those profiles the pairs of mixed `uniform` 11 went from 19.7 to 12.1, of `cities` 11 from 34.2 to 23.1, and of `sphere` 11 from 15.3 to 11.2.
With AVX2 the rotations, the series and the regressions take 1.4 to 2.3 times as long, and the regressions are then as dear as the pairs.

*Wrong guess:* that a prototype's 12 µs could be held against our 24. It had no witness and no proved bound. By the table, our kernels alone take 12 too, and the rest is the busy machine and misses of the cache.

## What was changed

One run of eight warm points, in which the programs took each point in turn. Each row keeps those before it. The third also has the weights in fixed point.

| µs a site, whole process | uniform 12 | uniform 11 | cities 11 | sphere 11 |
|---|---|---|---|---|
| 3b9f3e80 | 50.5 | 55.1 | 68.1 | 44.1 |
| two blocks at a time (e2fd829a) | 47.5 | 48.1 | 60.3 | 39.3 |
| early patches (8e95e8f7) | 51.1 | 45.6 | 57.8 | 40.4 |
| two vectors in a series, and vectors in a norm (e9220250, 5b359037) | 45.7 | 43.6 | 54.0 | 39.2 |

- **Two blocks at a time.** What their sixteen pairs of cells have in common is found once, and scratch is not cleared. A quad's room is taken before it is made, so that it is in the cache when it is written: a lock had waited for those writes. A quad's name is its address. Finding and storing quads each fell by about half.
- **Early patches.** Near entries were made four times: for level 1 and for the finest regressions, each with a witness. With kept predictors, most finest patches now go first and hand their smooth quads up.
  The last 8,192 sites of a node stay behind to fill the waits, and in a gang the last third, so that others can borrow them. Keeping the finest pairs from level 1's turn until their own would need no new order, but eight times the memory.
  An anchor has no early patches, as it frees no row until its window is full. The effect on the waits of a gang was not measured.
- **Two vectors in a series** share each coefficient. At order 14, a whole pair went from 2.08 to 1.62 µs. With AVX2 it went from 3.58 to 2.80, and a smooth quad from 0.76 to 0.61.
- **More checksums** (0f305be2). Their slack may now take half of a pair's tolerance, where it had a thirty-second. The series' modelled cost fell by 2 to 18% in eight cases, and their share of the tolerance rose by at most 0.02. Four tolerances gained little more, and once tripled that share.
- **One witness for two mixed blocks** (b263a2a5), however often an anchor makes them. In `cities` 11 that is twice on average. It was not timed alone.

All together against 3b9f3e80, by `bench/paths.py --seed 5307 --start 0.6`, in times cheaper. The program had these changes and the weights in fixed point, and no others to the arithmetic. Its answers agreed with the old ones, and it never took more memory.

| | slab | sphere | cities | swaths | uniform | roads | raster | CO2 | Geometric mean |
|---|---|---|---|---|---|---|---|---|---|
| `--points 4` | 1.14 | 1.06 | 1.15 | 0.87 | 1.03 | 0.96 | 1.05 | 0.99 | 1.03 |
| again | 1.09 | 1.36 | 1.18 | 1.09 | 1.05 | 1.26 | 1.33 | 1.31 | 1.21 |
| again | 1.00 | 1.21 | 1.04 | 1.08 | 0.87 | 1.06 | 1.12 | 1.16 | 1.07 |
| `--points 3`, with AVX2 | | 1.00 | 1.11 | | 0.86 | | 1.19 | | 1.04 |
| `--points 2 --sites 40000 --gradient` | | 1.34 | 1.00 | | 1.40 | 0.91 | | | 1.14 |
| `--points 8 --sites 7000` | | 1.05 | 1.27 | | 1.12 | 1.03 | | | 1.11 |

That `uniform` has an anchor among its points. In a profile of both programs at once, its pairs took 21.8 against 27.0, and its factors and traces as long as before. So we take its ratios below 1 for noise.

## The gradient

- **Distant mixed blocks are expanded** where only their smooth variables meet (df188232, Lemma 41). That took a fifth to a quarter off the derivatives' entries in two mixed cases, with their way back to the sites. Its first form forgot that a pair stands for its mirror image too.
- A derivative no longer keeps to the limit that protects the regressions (8cdff20d). *Wrong guess:* that this limit had hidden the gain of a wider tolerance. It gained 1% of their series.
- Ten times the allowed error would save 0.5 of a modelled 5 to 8, and add 0.02 to 0.05 standard errors to the bound. It was not taken.
- **An adjoint pass at every level was not built.** By our count it would save two fifths of the series of two derivatives, and the pairs that each patch repeats round its edge would take that back.
- The series of the derivative by the smoothness is a difference quotient. Lemma 38 now charges that (c5f6ed67).

## What lost

The figures are the modelled cost of the pairs, over that without the change. All but the first were settings of a trial program.

| | |
|---|---|
| Smooth quads of distant mixed blocks from level 1, for the covariance too (ba0e6908) | 0.96 to 1.03. A whole series with its witness costs as much as 4,096 entries with theirs. |
| Orders of at most 16 or 17 at level 1 | 1.01 to 1.05. It would let that level's moments be a quarter to a third smaller. |
| Eight times the tolerances | 0.95 to 0.99, for up to four times the share of the error. At 64 times the policy takes the room from the regressions. |
| Foreseeing only the predictors that a block starts with | 0.95 to 1.02. |
| In an anchor, guessing one side's details, or all but those between details | 0.95 to 1.12. |
| In an anchor, guessing only the first two panels of mixed blocks | 1.09 to 1.32. |
| In an anchor, a window twenty times as large | 0.78 to 0.94, but it would raise the peak of memory. |

These were only counted:

- *A lower order for the quads that are not handed up.* Their own tolerance asks for 12.8 where they get 13.5.
- *A witness of one vector.* Adding up the moments would cost most of what it saves.
- *A witness only for the pairs that an anchor's traces read.* About 4% of an anchor.
- *High degrees in single.* The worst case of their rounding leaves too few of them.

## What is left

- The witnesses are about a third of the pairs. We found no cheaper test of an entry than making it again.
- An anchor's pairs cost two to three and a half times a warm point's, for candidates that are never taken.
- Layers still have the interpolant, twice over, and four coordinates have no expansion. In the first evaluation of CO2 with days, two fifths of the time goes on entries.
- The moments on a surface still take about 590 bytes a site.
