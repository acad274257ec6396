# What a path's early points cost

> All that a path costs beyond its cheapest point is a sixth of the main job. Five small changes make the first 20 points of a rough field 1.06 to 1.14 times cheaper, where 1.15 times over whole paths was the aim.

**Problem.** On 499 machines a warm point of `cities` waited 2.8 s, and the mean point 3.6. We hoped that anchors, new kriging weights, searches and second passes held a seventh that could be removed.
The terms are those of [fewer anchors](fewer-anchors.md) and [lasting weights](lasting-weights.md).

## Where the core-seconds went

These are the 508 points from 60 to 210 s of [the run of 0df881fa](../runs/where-the-time-goes.md). A path's *floor* is its third cheapest point. The other columns are what each kind of point took beyond that, in percent of all tasks.

| | Points | Floor | Anchors | Searches | Second passes | Other points |
|---|---|---|---|---|---|---|
| `cities` | 197 | 87.9 | 6.0 | 0.2 | 0.5 | 5.3 |
| `medium` | 97 | 87.8 | 3.1 | 0 | 0 | 9.1 |
| rings | 82 | 90.7 | 3.3 | 0.3 | 1.4 | 4.4 |
| the sphere | 74 | 89.1 | 2.5 | 2.1 | 2.3 | 3.9 |
| `strong` | 58 | 65.5 | 8.5 | 3.9 | 3.5 | 18.7 |
| **all** | 508 | **84.5** | 5.0 | 1.2 | 1.4 | 7.9 |

Second passes were told by their bytes, so a few may be missed. From the start of the run the floor is 79%, and the first points add 2.6.
Most of the last column of `strong` is no waste: its log-likelihood nears zero, and its tolerance falls to a fifth. **So 1.15 times would have needed every anchor, search and miss to be free.**

## How it was measured

The machine was loaded twice over. Two programs that take the same point at once on one core are slowed alike, to within 2%, and the final figures are from that.
For the trials we replayed the first 36 or 42 points of that run's paths, on 65,536 sites at their spacing, and with 2.5 times the tolerance in place of the larger rank of 800,000 sites. Each point's time was scaled by that of its check.
One second pass moves such a path by 3%, and any change shifts them, so a mean of six is good to about 1.5%. The trials' switches were not kept.

## What was changed

| | By itself |
|---|---|
| **A step that ends near the anchor is short.** At a fixed budget the probes' term was at most `1 + 2.6 d²` times the anchor's, at a distance `d` from it, wherever the last point had been. The budget also recovers without damping, since the term follows only about its root. In the trials the expansions also lost less to a step. | The three together, with the next row: 1.02 on six paths in the plane, and 1.01 on three of `cities`. The mean term rose from 0.38 to 0.46. |
| **Polynomials for a faint field with a smoothness over 0.63,** at a loose budget. | On the sphere a warm point took 48.2 µs a site for 48.7, and an anchor 147 for 173. The path that begins at 0.71 gained 1.17, with the rows above and below. |
| **From 200,000 sites a first point takes weights that last.** Plain ones were made again at the next two points, and then cost an anchor. | The first point takes 6 to 9% longer. Three paths gained 0.89, 1.06 and 0.97, so **by itself it lost.** That led to the next row. |
| **An anchor with such weights serves only up to a distance of 1.28.** Beyond it the weights were made again, half to four fifths of the blocks searched, and the new lists left half the rank at later points near the anchor. One such path took a second attempt. | Not measured by itself. |
| **The weights' factor** takes eight columns at a time with AVX-512, and two with AVX2. Only half of its matrix is generated. The bits are the same. | The factor of 448 sites: 1.15 to 1.2 times with AVX-512, and 1.3 to 1.6 with AVX2. |

## On fresh seeds

One run each, against the commit before. The main cases are 200,000 sites at the spacing of 800,000, and the first 20 points of a real search. Later points gain next to nothing, so a whole path should gain about 1.03.

| | `medium` | rings | the sphere | `strong` |
|---|---|---|---|---|
| times fewer core-seconds | 1.07 | 1.08 | 1.14 | 1.06 |
| the same at the first point | 0.92 | 0.92 | 0.94 | 0.93 |
| peak MB, before and after | 1,710, 1,445 | 1,715, 1,434 | 1,799, 1,857 | 2,898, 1,869 |

No answer was further from the other program's than 0.36 of their bounds. `cities` was only replayed, and nothing was timed at 800,000 sites.

**The first row of the changes failed on few sites.** On 22 layouts of 24,000 sites, with 30 points each, all changes gained 1.02, and from 0.92 to 1.07. But four needed 11 to 31% more memory, by the look of them for a second pass.
So short steps and the undamped budget now hold only where the last check found a rank of 4,000, and the expansions lose as much to a step as they did. Those four then gained 1.00 to 1.05, with at most 7% more memory.
Roads and swaths of 100,000 sites gained 1.03 and 1.02 over 11 and 7 points, with no more memory. The table above is from before that limit. With it, the first 7 points of `medium` gained 1.09.

## What lost

**The floor is flat.** Eight times the budget takes a tenth off a warm point of `cities`. Twenty-seven times the expansions' error takes off 5%, and eight times the far field's 3%.

| | |
|---|---|
| Foreseeing only the predictors that a block starts with, or four more | From 4% slower to 3% faster. Many blocks go on beyond those. |
| Ranking predictors by loss over distance, or over how alone they are in their block | 6 to 22% more flops, and no time. |
| Other shares of the budget for the levels | Within 1%. |
| Less mixing at upper levels | Up to a tenth less time there, and as much more below. |
| A search that follows only gains three times as large | An anchor 5% cheaper. But one with polynomials on `medium` had a rank of 520 for 1,760, and two paths took five second passes. |
| Rounds of 8 or 32 candidates | No change. |
| More caution after long steps, and not storing the lists found there | 0.99. A tighter budget makes more blocks search. |
| Twice the caution for anchors | 1.016, for 1.020 without. |
| Dividing the weights by the rise towards their patch's edge | The rank of `strong` fell from 1,790 to between 430 and 1,760. |

*Wrong guess:* that rounding gives `strong` its rank of a tenth of `medium`'s. Neither double precision nor finer weights changed it. The leading directions lie at level 1, spread over all its blocks.
A patch of 800 sites raised the rank to 2,960 and took 7% fewer flops, for three times the cost of a basis, which `strong` makes at one early point in four.

## Not built

- **Growing an anchor from the last one's predictors.** Three quarters of a search go on weighing candidates, and its last round needs them all. Points where four blocks in five searched on from kept lists took as long as an anchor.
- **Adding probes only on a miss.** All second passes together are 1.4%, and the caution that it would spare is worth about 2%.
