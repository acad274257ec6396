# Smooth variables that carry what distant data says

> Smooth variables from local kriging weights, for layers, boreholes and rough fields; why cubes stay hard.

**Problem.** For a rough field in a thin layer, each regression took all of the 332 quads of predictors that it may have, and the check still missed. In the plane 100 will do. One of every eight drawn datasets is such a layer.
One of 109,296 sites took 475 core-seconds where 12 are usual. [The basis](wavelet-basis.md#thin-layers) and [the second pass](deflation.md) had each helped a little.

Times are from a busy shared machine, and are good to perhaps 30%. Counts of quads and shares of the tolerance do not depend on the load.

## Why a layer is hard

Seen from afar, a layer holds two fields: the mean across it, and the slope across it. With smoothness `ν` the slope has the spectrum `k^(-2ν)`, which is far flatter than the mean's.
Its precision therefore decays only as `r^(-2ν-2)`, the cube of the distance for an exponential covariance. Between two distant sites the precision matrix is about `a_i a_j K(r)`, where
`a = P z` is the local precision matrix times the height. So `a_i` is the site's weight in the best local estimate of the slope.

A detail is free of that slow decay only if it is orthogonal to `a`. Ours were orthogonal to the height `z`. The two differ a lot, since a site that has a close neighbour at another
height says much more of the slope than one that stands alone.

## Which four functions

A cell has four smooth variables. We compared choices for them by an exact greedy selection in NumPy, on 4,096 sites at the density of 100,000 in the unit square. Figures are the quads that two central blocks need to leave 1e-6 of `|F|^2`; a dash is over 352.
The *ideal* takes the leading singular vectors of the true precision between a cell and all but its 600 nearest sites. `P` is the inverse of the covariance among the nearest 256 sites, or among all where marked.

| Smooth variables | 0.3 spacings thick, smoothness 0.4 | 3 thick, 0.72, no nugget | 8 thick, 0.5 | 1.6 thick, 1.3 |
|---|---|---|---|---|
| polynomials, as before | -, - | -, - | -, - | -, - |
| 1, z, xz, yz | -, - | -, - | -, - | |
| Pz, 1, x, y (all) | 250, 287 | -, - | 309, - | |
| Pz, 1, Pxz, Pyz (all) | 128, 137 | -, - | 284, - | |
| Pz, P1, Px, Py | 252, 287 | 251, 306 | 237, 304 | 216, 255 |
| **Pz, P1, Pxz, Pyz** | 121, 134 | 243, 320 | 232, 286 | 216, 265 |
| the same from 128 sites | 122, 134 | 268, - | 261, - | -, - |
| ideal | 118, 141 | 181, 217 | 180, 218 | 220, 290 |

So three of the four go to the slope and its gradient, and the slopes along the layer are given up. In a thick layer the mean must be `P1`, which weighs the sites on the two faces.
Kriging weights for points above and below the layer did no better than `P1`.

**In a thick layer no fixed four will do.** So the finest level takes `P` times sixteen monomials of degree up to three, with lengths in units of the patch, and a pivoted QR picks the largest four. That matches the ideal.
Quads for a loss of 2e-6, from patches of 384 sites; a dash is over 312:

| | 6 spacings thick, 0.72, no nugget | 4 thick, 1.16, nugget 0.01 | 0.3 thick, 0.4 |
|---|---|---|---|
| Pz, P1, Pxz, Pyz | 288, - | -, - | 111, 124 |
| Pz, P1, Pz², Pz³ | 193, 231 | 198, 248 | |
| **the largest four of sixteen** | 183, 222 | 186, 234 | 111, 125 |
| ideal | 179, 221 | 183, 231 | |

*Wrong guesses.* That polynomials of the right degrees would do, as in the second row: they were worse than the old ones. And that deflating more directions was the way: the errors
gather in few directions *because* every block leaves the same slope. With the new basis the effective rank of `F^2` is about `n / 25`, as in the plane.

## As built

Each block of the finest level solves one system of 320 sites, or 512 if it is mixed, with its own sites last. At upper levels the layer is thin beside a cell, so they take up `Pz`, `P1`, `Pxz` and `Pyz`, from the same solves.
The solver has the same bits on every CPU, as nodes make their bases apart. The basis now depends on the whole model. At first it was made afresh at every point, also under
[kept predictors](kept-predictors.md). Its quads then changed their meaning: in a layer, all three such evaluations left 1.4 to 5 times their budget and took a second pass. When the basis was made for the model at which the predictors had been chosen,
both of two evaluations passed at once. A change that was made at the same time stops layers from keeping predictors at all, so that remedy is not in use.
On a surface it was the other way round: all three evaluations missed with the old model's weights, and one of seven with fresh ones. There the basis stays fresh. Each is one path on 20,000 sites, and the tuning changed between the runs.

| Thickness in spacings, smoothness, nugget | Quads at the finest level: before, after | Rank of `F^2` | The probes' term, in tolerances |
|---|---|---|---|
| 0.1, 0.5, 0.05 | 124, 151 | 61, 534 | 0.83, 0.17 |
| 0.4, 1.0, 0.01 | 288, 159 | 157, 784 | 0.67, 0.12 |
| 0.4, 1.5, 0.01 | 274, 169 | 350, 744 | 0.31, 0.14 |
| 2, 0.8, 0.1 | 210, 157 | 189, 1,062 | 0.32, 0.09 |
| 2, 1.8, 0.003 | 301, 249 | 19, 80 | 28, 1.5 |
| 6, 2.3, 0.001 | 312, 321 | 44, 175 | 64, 11 |
| 9, 0.5, 0.01 | 298, 239 | 97, 915 | 1.9, 0.09 |
| 25, 0.7, 0.01 | 322, 316 | 503, 579 | 4.5, 3.1 |

These are first passes with 62 probes, on 16,000 sites, with the fixed four at every level. The choice among sixteen then took the fifth row to 0.23, and the sixth to 1.6. Three more changes came of it.

- **Layers take 62 probes again,** where they took 126 for the sake of a second pass.
- **In a layer, blocks are mixed up to a ratio of signal to noise that is twenty times the usual.** That took the fifth row from 6.1 to 1.5, and changed little elsewhere.
- **Expansions are planned tighter.** The slopes have far less variance than the plan assumed for details. At 100,000 sites their terms were 1.9 tolerances; ten times tighter they were 0.24, in the same time.

**Where the slope does not matter,** the polynomials are better: 102 quads against 149 in a layer 0.02 spacings thick. Sites on a terrain are the common case of that. So the heights are taken above the patch's best plane,
and a block keeps its polynomials unless Fisher's information on the slope, times the slope's own variation, is above 5e-4. The polynomials won at 2e-4, and lost at 3e-3.
*My mistake:* I first took the information that a block adds to the sites round it. That is tiny just where the slope matters most, since those sites already know it. A layer with smoothness 1.16 kept its polynomials and missed by 5.9; with the patch's information it used 0.29.

**Boreholes are a layer too.** I had allowed only boxes with a side under a tenth of the others, and found by chance that one set of boreholes within that needed 59 quads where it had needed 153. Now a half will do.
Two more sets of 50,000 sites went from 2.8 tolerances to 0.30, and from 5.2 to 1.05.

## Rough fields on a surface

*Wrong guess:* that surfaces had nothing to gain. In the NumPy study the ideal basis needed as many quads as the polynomials, in the plane and on swaths. But 4,096 sites have no distant data to speak of.
At full size the same solves, with `P1`, `Px` and `Py` at upper levels, gave this:

| Sites | Smoothness, nugget | Log-likelihood a site | Quads, finest level | Next level | Rank of `F^2` | The probes' term |
|---|---|---|---|---|---|---|
| swaths, 50,000 | 0.55, none | 0.47 | 190, **72** | 203, 113 | 207, 725 | 0.63, 0.20 |
| uniform, 50,000 | 0.46, none | 0.28 | 147, **97** | 190, 135 | 98, 1,963 | 1.13, 0.10 |
| swaths, 50,000 | 0.71, 0.0006 | 1.4 | 120, **87** | 147, 124 | 372, 772 | 0.43, 0.29 |
| uniform, 20,000, range 1 | 0.5, 0.05 | -0.05 | 144, **97** | 147, 113 | 198, 656 | 0.30, 0.12 |
| strong, 100,000 | 0.5, 0.05 | -0.08 | 104, **84** | 120, 113 | 403, 4,273 | 0.48, 0.10 |
| Argo, 32,436 | 0.3, 0.006 | -1.7 | 104, **71** | 130, 93 | 25, 588 | 1.9, 0.18 |
| medium, 20,000 | 0.5, 0.05 | -0.4 | 95, 87 | 112, 114 | 721, 1,211 | 0.12, 0.08 |
| cities, 20,000 | 0.6, 0.001 | -7 | 89, 86 | 112, 109 | 867, 520 | 0.08, 0.12 |
| roads, 50,000 | 0.87, 0.0006 | -1.5 | 61, 58 | 94, 90 | 228, 245 | 0.36, 0.56 |
| raster, 50,000, mixed | 1.07, 0.005 | -0.7 | 67, 79 | 118, 109 | 1,275, 1,332 | 0.22, 0.23 |

Each entry has the figure for polynomials, and then that for the new basis. The solves cost time, and such a basis is made anew at each point. So a surface takes it only for a rough field with a long range, whose noise is small or whose tolerance is tight.
Those limits were read from this table and a few more cases, and a wrong choice costs only time. A trial of both bases on a few blocks would adapt better, but every node would have to fetch sites from all over the dataset.

## Solid clouds

The ideal basis gains nothing inside a cube: 254 and 236 quads against 265 and 239. There the loss falls tenfold for every 90 quads, so I tried a limit of 652. Six of eight drawn cubes of 50,000 sites wanted 300 to 650, at 1.7 to 5 ms a site.
The whole factor of a cube took 0.35 ms a site at 16,000 sites and 0.7 at 32,000. So the limit stays, and most cubes still go to the whole factor.

**Space and time on the sphere** had another trouble. The orders ignored the fourth coordinate, so a cell held sites from both halves of the globe. They now use a chart in which later sites lie on a larger sphere.
Entries in four coordinates now use the vector kernels too. There is still no far field and no expansion for them, so that part of the time grows with the square of the sites.
All of CO2 (209,631 rows; smoothness 0.15, a day worth 330 km) now passes at the first attempt, in 1,000 core-seconds on an overloaded machine and without a gradient. Three fifths of that are regressions of 240 to 300 quads. No whole fit was run, and at that cost one would take far over five minutes on 16 threads.

**In space the product** is now chosen at the tolerances that the pilot expects, and not at the usual ones. On boreholes of 50,000 sites the far field had been chosen, and took 169 µs a site where every entry takes 102.

**Not solved.** Cubes; and a smooth field in a thick layer with a small nugget, which still needs 220 to 300 quads. It has a third slow field, the curvature across the layer, and four smooth variables cannot carry three fields.
The layer of 109,296 sites now takes 120 core-seconds, on a machine loaded twice over. It still misses by 1.4, and most of its time is the second pass, since a vector costs several times as much in space as on a surface.
Two sets of boreholes, and Argo in space and time, also missed by less than 1.6. A tighter first budget would spare them that pass, but would slow the layers that pass with room to spare; that was not tried at scale.
