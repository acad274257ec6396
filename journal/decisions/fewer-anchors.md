# Fewer anchors, and fewer probes at them

> A fit returns to its former anchor; the probes are not doubled for the sake of caution. Built, and taken out again.

**Taken out again.** 780068fa and c37e18d8 built these. Against 2bd36ceb, fresh paths on one node [gained nothing, and four layouts needed 1.5 to 2 times the memory](../runs/paths-against-2bd36ceb.md).
On [separate machines](../runs/forty-two-machines.md) `strong` waited 45% less, but anchors of `cities` took 1.7 times the work, and `medium` needed a second attempt.
The three changes were tuned together on four cases, and with a tolerance of 9e-9 that did not stay. Which of them does the harm was not isolated, so the commit "Keep the former choice of anchors, weights and probes" removed all three.
The rest of this page describes them as they were built.

**Problem.** Early on a path a third of the points were anchors, at about twice the time, and three times the bytes on a gang. Most followed a turn of the simplex: one corner became an anchor, and the next was far from it but near the anchor before.
And near a log-likelihood of zero many points took 254 probes, for a third of the tolerance.

The figures are from the first 22 points of `bench/analysts.py`, on the data of [lasting weights](lasting-weights.md), one run each. The machine's load changed too much for times to compare.

| Anchors, new bases, mean probes, kflop a site | `strong` | `cities` | the sphere | `medium` |
|---|---|---|---|---|
| b7944148 | 7, 18, 117, 1,217 | 9, 2, 52, 329 | 5, 19, 42, 339 | 2, 20, 45, 409 |
| lasting weights and [a wider tolerance](wide-tolerance.md) | 7, 10, 110, 949 | 9, 6, 44, 283 | 2, 5, 34, 319 | 1, 6, 42, 397 |
| and the former anchor | 6, 12, 114, 942 | 6, 5, 41, 301 | the same | not run |
| and no doubling for caution | 5, 10, 97, 935 | not run | not run | not run |

**The wider tolerance has since been removed,** so these figures, and those below, overstate what remains. A new basis was counted if it took a twentieth of the point, so that count is rough. The sphere took one second pass for three, and the others as many as before.

**The former anchor.** The advice has the anchor before the present one. A point takes it if the present one will not serve, or if it is far nearer. It is forgotten within eight points, so that a late answer's record is no larger than it was.

**No doubling for caution.** From 62 probes on, each step doubles them, and costs about as much as a miss does one time in two. So the tuning steps down once, if the forecast passes with its least caution. The budget stays as it was chosen.

## What it came to

`bench/paths.py --sites 24000 --points 12 --start 0.08 --seed 8201 --against` b7944148, once, without the last row of the table. These are early stretches, and no more than two layouts have lasting weights.

| | uniform | cities | roads | swaths | raster | stations | sphere |
|---|---|---|---|---|---|---|---|
| times cheaper | 1.13 | 1.05 | **0.93** | 1.08 | 1.09 | 1.00 | 1.04 |

The roads took one second pass with either program. The new one took it at a point with 62 probes and not 30, and so also peaked at 586 MB for 417. A later build, with other last bits, took it where the old one did, and was 1.06 times cheaper. The slab was stopped for lack of time.

## What lost, and what was not built

| | |
|---|---|
| Half the regret for distance, with fewer probes at anchors | No fewer anchors on `strong` or `cities`, since theirs follow steps beyond any regret. The sphere took one more second pass in twelve points. |
| Growing an anchor from the last one's predictors | Not built. Kept predictors already search on, and a point where three blocks in five did so cost as much as an anchor. Where the mixing changes, the old lists name other variables. |
| Adding 32 probes on a miss, pooled with the first | Not built. By our estimate it saves 1 to 3 µs a site of 60. It needs the same rough operator in both passes, and a third kind of pass in every graph for the misses that lie in few directions. |
