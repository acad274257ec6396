# Where a gang of 41 waits

> Five changes to a gang's schedule take about an eighth off a later point. Wider loans gain nothing. What is left is mostly the far field on whichever machine is slow just then.

**The questions.** The modelled gang takes 45 s for one point, its times follow the host's load, and its stalls are made up. So only separate machines can answer these:

1. What does each of these gain by itself: products that begin with their own pairs, fewer early patches, more loans, ordered bands, seals that are looked at early, and new shares?
2. How much of a member's time lasts from one point to the next, and so can be met by its share?

**The run.** 42 one-core machines with AVX-512, and gangs of 41. Traffic goes through tunnels on the nodes' own cores. The datasets have 800,000 sites (seed 770231), and the points are within 1% of the truth, so all use kept predictors.
The program was a `quick` build of 8b6cc0de, with a switch for each change. Two clusters lived on the same machines and took turns at each point. One had the old shares, and the other the new ones, with the new weights of spans and hosts.
The other switches were drawn at random for each point. There are 40 points of `cities` and 29 of `medium` in each cluster, after the first three. All passed at once, and the two clusters agree to 3.1e-10.

## What each change gains

Each row is the mean of four robust regressions, one for each cluster and dataset. A point took about 3.2 s. The first two columns are good to about 0.05 s, and the third to 0.03.

| Seconds added | The wait | From the tolerances to the last product | Until the last regression | Else |
|---|---|---|---|---|
| no early patches | -0.08 | +0.05 | **-0.15**, from -0.13 to -0.18 | 290 more parcels |
| a third of the patches early, for a half | -0.03 | +0.05 | -0.07 | |
| products begin with their own pairs | -0.06 | -0.05 | -0.01 | the median node ends them 0.07 sooner |
| the seals are looked at early | -0.11 | -0.03 | -0.03 | 0.04 less after the total, and 0.02 less of a core |
| bands are ordered | +0.09 | +0.09 | -0.01 | 1,240 fewer parcels, and 0.015 more of a core |
| patches of level 1 are lent too | +0.06 | +0.03 | +0.01 | |
| loans reach four places, for two | +0.02 | +0.02 | +0.01 | 600 more parcels |

The waits have long tails, so trust a change only in the phase that it touches. Ordered bands cannot touch the far field. If their +0.09 there is not chance, its cause is unknown.
Their cost in processor time came with working out each reader's reach, which an owner is now spared. That was not timed again.

| Old shares, and new | `cities` | `medium` |
|---|---|---|
| mean wait, s | 3.07, 3.02 | 3.48, 3.20 |
| median wait, s | 3.02, 2.91 | 3.36, 3.22 |
| until the last regression, s | 1.44, 1.44 | 1.82, 1.67 |
| from the tolerances to the last product, s | 1.26, 1.18 | 1.25, 1.14 |
| the spread of the nodes' mean times in the far field, % | 21, 7 | 16, 8 |
| the busiest node of a point there, over the mean | 1.61, 1.53 | 1.61, 1.47 |
| a node's peak memory after the first points, MB | 516 to 600, 516 to 546 | 744 to 948, 736 to 909 |

No build had just the changes that were kept. Thirteen points had the new shares, no early patches, and the early products or the early look. Their mean wait was 2.96 s, and `report.idle_fraction` 27 to 30%.
Five had the old shares and none of those. On the same mix of datasets they took 3.18 s, with 35 to 38%. Adding up the phases' gains gives 0.4 s.

## What lasts

A node's time for a span differs from the others' by 16 to 20% for good, and by a further 9 to 16% at each point. Those are standard deviations.
The passing part has a correlation of about 0.4 with the same node's six seconds later, and none after thirty.
