# Conditional draws on lines, tracks and clusters

> Conditional draws that are right on lines, tracks and clusters, and their checks.

**Problem.** A [conditional draw](maps.md#draws) is the kriging mean plus `f - w'y`, where the field `f` and the data `y` are simulated together without
conditioning. That simulation took the sites in random order, each given its 47 nearest predecessors. On six survey lines, the standard error of a
one-site region was 0.8 to 2.1 times the right one. The test averaged over sites and used scattered ones, so it saw nothing.

The cause is the order. In a random order the lines fill up long before most new sites are drawn. A new site's 47 neighbours are then one short piece of one line,
and it gets almost no correlation from the line on its other side. `f - w'y` is a small difference of large terms, so it shows every such error.

## How designs were judged

A sequential simulation is a linear map of independent normals. One pass backwards through it gives the exact variance of any weighted sum of sites,
with no Monte Carlo noise (`simulate/tests.rs`). Each figure below is the standard deviation of a simulated kriging error over the right one, at the worst site.

## The order matters more than the choice of neighbours

A prototype in NumPy had 2,500 old and 500 new sites and no exact start. The layouts were lines, scattered sites, clusters, wells and a transect.
*Maximin* takes next the site that is furthest from all before it. *Greedy* picks, one at a time, the candidate that lowers the conditional variance most.

| Order | Neighbours | Smoothness 0.5 and 2.5, nugget 0.05 | Smoothness 4.5, nugget 1e-6 |
|---|---|---|---|
| random | the nearest 47, as before | 0.74 to 1.84 | 0.76 to 6.9 |
| random | greedy 47, of the nearest 64 and some at each scale | 0.91 to 1.11 | 0.84 to 1.33 |
| maximin | the nearest 47 | 0.97 to 1.03 | 0.90 to 1.33 |
| maximin | greedy 47, of the nearest 128 | 0.989 to 1.010 | 0.93 to 1.13 |
| maximin | greedy 47, of the nearest 64 and some at each scale | 0.984 to 1.012 | 0.94 to 1.11 |
| maximin | the nearest 96 | 0.992 to 1.005 | 0.92 to 1.05 |

We expected greedy selection to be the cure. It was worth less than doubling the neighbours, and that is cheap if nearby sites share one Cholesky factor.

## The design

- Sites are sorted into **levels**, from coarse to fine, whose spacing shrinks by the root of two. The coarsest 2,000 or fewer are drawn exactly.
- A **block** is the sites of one level in a box of a k-d tree, on average 55 to 120 of them. It is drawn jointly from one factor.
- Its **neighbours** are its members' nearest earlier sites, 192 at first. They are doubled until the further half explains less than 1% of what is left of any
  member's variance, or up to 768. Levels with few blocks may take more.
- It also has **landmarks**: 16 sites at every second coarser level, round each of eight members that lie far apart.
- Nested fields are drawn separately and the noise is added last, since a rough part spoils the screening of a smooth one.

Each step below was held on 63 cases of 60,000 old and 400 new sites. They cross nine layouts (lines, tracks, swaths, clusters of sizes over three decades,
scattered, wells, a cube, replicates, orbits in time) with seven models, from smoothness 0.15 to 10 and down to a nugget of 1e-8. Kriging was from 4,000 of
the sites, so that the reference could be dense. The earlier versions were edits of this one, and are not kept.

| Version | Median case | Cases above 1% | Worst |
|---|---|---|---|
| blocks, with the sites nearest to any member | 0.13% | 16 | 124% |
| and landmarks | 0.04% | 11 | 8% |
| **and the two changes below**, on freshly drawn layouts | 0.01% | 2 | 2.1% |

- **Landmarks.** With a tiny nugget, kriging extrapolates from the finest detail of a track to sites far beside it. So that detail needs its small correlations
  with those sites, which are never among its nearest.
- **Finishing a box early made crowds.** To avoid many small blocks, a box of up to 256 sites was drawn whole. That brought the old fault back: 5% in clusters,
  even at smoothness 0.5. Now a box is finished only when half of it is due. Never finishing one early was as good, and in most cases took two to three times as long.
- **A lone member was starved.** In a block with sites of two clusters, the denser got all the neighbours. One size of box gave an error of 394%, which the
  stopping rule did not see. Now the members take turns to choose.

In the last version, the two cases above 1% were the cube at smoothness 4.5 and 10, and the next was 0.52%. No mean of 20 sites, or of all, was off by more
than 0.43%. With 800,000 sites on tracks, six of the models were tried, and the worst site was off by 0.54%.

## The checks

We have no proved bound, so there are two checks, and either adds to the prediction's `warnings`.

- **Each site's draws are tested against its variance**, which is found without the simulation. By Chernoff's bound right draws fail with a chance below 1e-6,
  over all sites. This sees any cause, but only a large effect: at 1,000 sites, a tenth of the standard deviation with 2,000 draws, and a third with 200.
  It does not test covariances.
- **The simulation says if it was cut short**: if at the limit the further half of some block's neighbours still explained more than 10%. That flagged
  both cases above 1%, and three that were within 0.5%. It is an indicator and no bound, as the starved member shows. Such a block now
  [takes more neighbours, or is refused](../bugs/smooth-draws-in-a-volume.md), and this warning is gone.

The backward pass would be a far sharper check. But it needs every block's weights at once, which is about 4 KB a site, and a pass for each site that it checks.

## Cost

| In core-seconds, on a loaded machine | Before | Now |
|---|---|---|
| `simulate --like`, 800,000 scattered sites | 58 | 55 |
| the same on 40 tracks | 54 | 70 |
| what 200 draws add to a map of 10,000 from 100,000 on tracks | 13, and 0.35 GB | 9, and 0.19 GB |

Simulating 200 draws at 800,000 sites on tracks and 250,000 new ones took one thread 145 s and 1.05 GB. Smooth fields in three dimensions take about twice as long as others.
Draws are kept in single and written in place: 4 bytes for each site and draw, where they took 24. Every node still simulates all the sites, so more nodes do not speed this up.

## Not built

- **Random waves** (spectral simulation, or turning bands) have exactly the right covariance on any layout, and a node could evaluate them at only the sites it
  needs. But the draws are normal only in the limit of many waves, and a long thin region feels few of them. Each family would also need its spectral density.
  We reasoned so, and did not measure it.
- **The checked factor** has the data's sites only, so it cannot give `f`.
- **One simulator for everything.** `cholla simulate --case` keeps the old one, so that a seed still names the same benchmark data, bit for bit, on any CPU.
  Its `cities` are clusters, so their covariance has the old kind of error. The new one uses the tile kernels, so between kinds of CPU its rounding differs, and
  rarely a block's number of neighbours. A node's batches all use its own copy, so each kriging error stays consistent.

**A bug that a test found.** The first version took all draws from one random stream, so asking for more changed the first ones. R's test of `simulate()`
noticed. Each draw now has its own stream. The times above are from before that change.
