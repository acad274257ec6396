# Fewer anchors

> A fit returns to its former anchor, and takes a new one only if its steps are short enough to gain by it; more caution after a long step on few sites.

**Problem.** Among the first 50 points of a path, four to eleven were anchors. On 41 machines an anchor takes twice the time, and twice the bytes. Most followed a turn of the simplex: one corner became an anchor,
and the next was far from it but near the anchor before.

The method and the terms are those of [lasting weights](lasting-weights.md). The paths are those of `bench/analysts.py` on a Whittle likelihood for 800,000 sites. They have 80 to 150 points, and after about 50 the steps are under 3%.

## What was changed

**The former anchor** (first in 780068fa). The advice has the anchor before the present one. A point takes it if the present one will not serve, or if it is far nearer. It is forgotten within eight points.

**The regret is beyond that of the point's own step.** While the simplex is large, a new anchor would be as far from the next point as the old one is. Once it is small, a distance of 0.6 costs a fifth more flops for the rest of the path.
A search by blocks now counts half, since later points have its benefit. A point is an anchor at once beyond a distance of 1.6, where that was 1.4.

**More caution after a long step,** most of all on few sites. Nearly all second passes came at a distance of over 1 from the anchor, where kept predictors left two to four times their budget.
On eight drawn paths of 21,000 sites, a caution of `1.1 + 2.6 s` for `1.1 + 1.5 s` took 9 second passes for 16, and 2% more modelled time. A second pass adds half to the memory. What was built lies between the two, and fades with the sites.

## What it came to

Each cell has the former policy, and then this one. All rows are from before the last term of the caution, and those marked with a star also from before only an anchor changed the kind of weights.

| The first 45 or 50 points | Anchors | Bases with new weights | Second passes | Mean probes | kflop |
|---|---|---|---|---|---|
| `cities`, three paths* | 24, 16 | 1, 2 | 0, 1 | 32, 32 | 360, 305 |
| `strong`, one path* | 11, 8 | 24, 18 | 1, 0 | 74, 43 | 1,277, 803 |
| `medium`, two paths | 6, 7 | 69, 19 | 1, 1 | 32, 33 | 439, 505 |
| the sphere, two paths | 10, 7 | 32, 11 | 3, 1 | 31, 32 | 317, 346 |
| twelve drawn layouts of 21,000 sites, 30 points each | 111, 77 | 51, 27 | 22, 20 | 48, 45 | 436, 439 |

So `medium` gains next to nothing on one node at this size. It trades bases for flops, and a gang pays three times as much for a basis.
On all 800,000 sites of `strong`, short steps took 870 kflop for 1,070.

**On paths that nothing was tuned on.** These had a caution of `1.1 + 2.2 s`, up to 4.5, which is near what was built. The two builds had different allocators, so their times do not compare, and **no gain in time has been measured.**
The *modelled* cost is `8 + 0.3 probes + (10 + kflop / 28)(1 + 1.7 s^0.7)` µs a site, where `s` is the share of blocks that searched. New weights add 12, a second pass `45 + probes / 2`, and a second attempt 100.
Weights that last take about 20, so it overstates the gains of the last three datasets by up to 0.05.

| | Anchors | Bases with new weights | Second passes | Mean probes | kflop | Modelled |
|---|---|---|---|---|---|---|
| nine drawn layouts, 26 points each | 90, 69 | 60, 55 | 21, 22 | 54, 54 | 474, 478 | 77, 74 |
| `cities`, 60 points | 9, 6 | 4, 1 | 0, 0 | 46, 43 | 389, 319 | 55, 47 |
| `medium`, 60 points | 2, 4 | 38, 7 | 0, 0 | 38, 44 | 382, 389 | 54, 51 |
| the sphere, 60 points | 6, 6 | 26, 7 | 1, 1 | 43, 35 | 287, 316 | 53, 47 |
| `strong`, 40 points | 10, 8 | 33, 18 | 0, 2 | 102, 68 | 812, 718 | 115, 90 |

**Two of the nine layouts needed far more memory.** On `drawn-701-6`, a smooth field with little noise, one point took a second pass with 254 probes, and 1,664 MB where the old path's peak was 735. Another took a second attempt.
`drawn-702-3` has no nugget. It took fewer second passes, but two of them with 126 probes, and 643 MB for 480.

## Why the first attempt was blamed

The [run that condemned it](../runs/paths-against-2bd36ceb.md) showed twice the memory on four layouts. That is what one second pass takes.

- One was a first point of a smooth field, which none of the three changes touches.
- The swaths have one anchor and no kriging weights, and halving the probes changed none of their choices. Replayed without the three, they came to 1.00 and 0.99 of the tolerance. Other last bits can tip that.
- The roads did show it again: 2,900 MB with all three, and 1,660 with none, or with the former anchor and the halving. The limit for fainter fields gave them kriging weights at a smoothness of 0.76, and the next point missed. It no longer does.
- The raster was not replayed to its end.

So one part did harm, and the rest may be chance. A stretch of a few points says little about how often a policy meets a second pass.

## What lost, and what was not built

*A mistake:* the new fields were at first left out of their records while they had their defaults. An attempt is stored without names, so it could not be read, and every point began again as an anchor. Only a real node showed that.

| | |
|---|---|
| Keeping predictors up to a distance of 2.4 | Towards a stronger signal, four blocks in five searched, with a second pass or a second attempt. The longer lists then made later points dearer. |
| Loosening the budget without damping | The bound swung between 0.5 and 1 of the tolerance, and the flops were no fewer. It was not tried by itself. |
| Halving the probes where caution alone doubles them (c37e18d8) | Not built again. With weights for fainter fields, `strong` seldom takes more than 62. |
| An anchor with a looser budget | Anchors with a fourfold difference in budget left the same flops at later points, within 1%. |
| Growing an anchor from the last one's predictors | Not built. Kept predictors already search on, and a point where three blocks in five did so cost as much as an anchor. Where the mixing changes, the old lists name other variables. |
| Adding 32 probes on a miss, pooled with the first | Not built. On 499 machines about one point in 70 took a second pass, so it could save under 1%. It needs the same rough operator in both passes, and a third kind of pass in every graph. |
| A looser first point | Not built. At 800,000 sites its probes take 0.03 to 0.04 of the tolerance, and twice the budget would save about a tenth of that one point. It was not tried on uneven layouts of that size. |
