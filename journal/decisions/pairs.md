# Each pair of cells is made once

> Each pair of cells made once, into one store, with its witness beside it.

[Planes and spheres have since had other expansions](surface-series.md), and [pairs are made by blocks](pairs-by-blocks.md).

**Problem.** Making, keeping and auditing the covariances of pairs of cells took about 29 of a warm evaluation's 72 µs a site. A cell of level 1 needs about 100 different
pairs, and about 330 were made for it. Each worker had its own copies, so every patch made its halo again. A far pair had two tolerances, and was expanded for each.
The audit then walked all the pairs once more, by other code and with tables of its own.

## The design

- **One store for a node,** which its workers read in place. Its tables only grow, so a reader takes no lock. A block's row is freed as a whole.
- **One definition of a pair.** If its parents are near, it is made to the tolerance of the next level, for every reader.
- **The witness is beside the making.** Entries, expansions and rotations are made twice at once, and each mixing is reviewed. The witness's fingerprint becomes the quad's seal.
  A regression adds up the seals of what it read, and the errors of its pairs. So the class `Audit`, its tables and the balances are gone.
- **No plan is compiled or cached.** With kept predictors, each quad of variables gets a set of 256 bits, with one for each regression that reads it. Two quads' covariances are wanted just if
  their sets meet. That tells all that a flat list would: which quads of a pair to make, which to send, and when a row has had its last reader. It is built afresh in each evaluation,
  for about 0.1 µs and 11 bytes a site. The list would have held 1.2 kB a site for each anchor, and needed seals and a share of the cache. The sets are only hints, so they need neither.

  A block that searches beyond its kept predictors has its further quads made on demand.

## What is made

For each cell of level 1, on 65,536 medium sites. These are counts, so they do not depend on the machine. Each step keeps those before it.

| A warm evaluation | Pairs of level 0 | Level 1, near | Level 2 and above, near | Expansions | Their products, in thousands |
|---|---|---|---|---|---|
| one store, and the old tolerances | 226 | 28 | 8.7 | 105 | 421 |
| tolerances by ancestors, in a trial | 229 | 24 | 5.6 | 90 | 331 |

On roads, where all blocks are mixed, the second step took the expansions from 128 to 98, and their products from 610 to 367. A cold evaluation makes about twice as much of everything.

## Tolerances

*Wrong guess:* that the regressions' weights set the accuracy. Four fifths of the expansions were made to 1e-12 or better, for the sake of the coarse matrix, whose first bound knows only the norm of its inverse.
[The second bound](centring.md) weighs each square by that inverse, and was 10 to 50 times smaller. It was seldom computed, as it took three times the cube of the order in flops. Skipping the zeros takes two thirds of that cube.

So the coarse matrix is now a level like any other, and a pair keeps to the least tolerance among itself and its near ancestors. The errors of sixteen children add in squares, so it is the tolerance of an entry that is handed down.

The table has the expansions' share of the tolerance in a cold evaluation of 40,000 sites, and a cost that is modelled from the counts.

| For touching cells; power of the remoteness; factor for each level up | cities | swaths | stations | raster | uniform | Cost, over the first row |
|---|---|---|---|---|---|---|
| 2e-3, 2, 0.3, and the old limit for the coarse matrix | 0.014 | 0.005 | 0.014 | 0.118 | 0.005 | 1 |
| 1.5e-4, 3, 0.5 | 0.181 | 0.085 | 0.134 | 0.608 | 0.022 | 0.91 to 0.94 |
| 4e-4, 2, 0.1 | 0.096 | 0.087 | 0.025 | 0.099 | 0.022 | 0.92 to 0.97 |
| **3e-4, 2, and 0.07 then 0.02** | 0.074 | 0.064 | 0.018 | 0.073 | 0.016 | |

*Wrong guess:* that the tolerance could follow the weights, which fall with the eighth power of the distance on even sites. On a raster and on swaths they fall far more slowly at the upper levels.
With a share of 0.6 the policy took the room from the regressions, which then searched again, and a warm point cost twice as much. The cost is nearly flat in these constants, so we took cautious ones.

*Wrong guess:* that constants from three levels would suit five. At 320,000 medium sites the top levels' tolerances bound everything below, and a warm point had 182 expansions for each cell.
But the pairs of level 1 are a small part of a top pair. So a tolerance now grows fourfold as it comes down through each top level, and an upper level takes more of what it is handed. That left 145.
The expansions' share stayed at 0.05, and on six other layouts of 100,000 sites it moved by at most 0.001.

The errors of a derivative's expansions are not measured, so their slack went from 100 to 10, which about undoes the loosening.

## Proxy sites lost

A prototype replaced each upper cell by 16 to 96 of its own sites, with weights that keep its moments. It chose their number by their true errors, and made the upper pairs in 3.7 µs a site.

We derived a bound. Let `d` be a variable's weights less those of its proxies, and write the covariance as a mixture of Gaussians. Hermite's series and Indritz's inequality then bound `|d'k(., y)|` by the sum over exponents `a` of
`|d'x^a| / sqrt(a!)`, times the mixture's integral of `(2t)^(|a|/2) exp(-t D^2 / 2)`, for a point at distance `D` from the centre. The residual moments can be measured once for each basis. We tried it in NumPy, with proxies from a pivoted QR.
These are the logarithms of the error for each entry, for cells of 64 random sites that are five sides apart, with a range of six sides:

| Expansion: order | 6 | 8 | 10 | 12 | 14 |
|---|---|---|---|---|---|
| its dropped coefficients | -5.2 | -6.8 | -8.3 | -9.9 | -11.3 |

| Proxies | 16 | 24 | 32 | 40 | 48 |
|---|---|---|---|---|---|
| the bound | -4.6 | -6.1 | -7.6 | -8.9 | -9.9 |
| the true error | -6.7 | -8.4 | -10.0 | -11.3 | -12.4 |

The bound is 130 to 300 times the truth. The tolerances are about 1e-11, where a cell would need nearly all of its 64 sites. So in the plane proved proxies cost more than expansions, and we did not build them.
For cells of 256 sites, 96 proxies reached 1e-10 at three sides, where expansions need three and a half. They should win on the sphere, where an expansion has three axes and takes ten times as long, and with four coordinates, where there is none.

## The witness

- A rotation is now made twice, where its columns' sum used to be reviewed. With only the wanted quads made, both cost the same, and the comparison is exact where it had a slack.
- Each task used to hash all the moments that had been used since the last task, which took 1 µs a site. Now each node does it once, with [the other seals](../bugs/flipped-bit-in-a-node.md), when the last sum is in.
  So moments are trusted as far as the sites and the generator's tables are: a node must not both damage one and be lost before that.
- *Not built:* leaving far pairs without a witness, since the probes see a fault in them. That holds only for a pair that is not handed up, and most are. They end on the diagonal of some higher level.

## In a gang

A node is sent just the quads of level 2 that its kept predictors read. *Wrong guess:* that this would do for the top levels too. A block that searched further there made the missing pairs from the sites, with their basis.
On twelve local nodes at 320,000 sites, after a move of 8%, single patches of level 3 took 0.8 s of a busy machine while the gang waited. So the top levels are sent all that is within reach, and none of their patches is now among the ten longest tasks.

When the basis changes, each node makes it again for its halo, as far as the expansions of level 1 reach. On those twelve nodes the bands then took 32 µs a site. On four nodes that kept their basis they took 7 to 11. Sending the rotations and the moments of level 1 was not tried.

## Smaller steps

- The first store had a cache line and an allocation for each pair. Missing that line was 62% of a lookup. Now a slot is one word, and a row's quads lie end to end (`tile/src/kernels/slots.rs`).
- The audit first looked every quad up again, for 2.5 µs a site. Now a lookup notes where the seal is, and the marks of a row are added up as one product. It takes 0.7.
- Only earlier details are predictors, so most pairs want only the later cell's smooth variables. That cell is now rotated first, which is a third of the arithmetic.
- The smooth variables of mixed blocks come from eight variables of each cell, so only those are expanded.

## What it came to

The time of the regressions, the bands and the audit together, in µs a site, on one thread at 65,536 sites. The layouts are `drawn-4171-*`, and each has three runs. The machine had two to five times as many busy threads as cores, so these are rough.
They are of 9ca1d6ed and e5a059f2, so they include the factor's own arithmetic, and the changes to it and to the choice of predictors. This work was not timed alone.

| | First point: before | after | Fourth point: before | after |
|---|---|---|---|---|
| medium | 53, 104, 86 | 51, 73, 65 | 41, 65, 38 | 31, 37, 35 |
| uniform | 58, 70, 62 | 37, 66, 62 | 31, 40, 30 | 23, 32, 35 |
| cities | 135, 232, 172 | 120, 168, 112 | 150, 155, 137 | 36, 77, 74 |
| roads | 64, 91, 71 | 50, 62, 55 | 24, 49, 48 | 18, 28, 27 |
| raster | 52, 88, 102 | 81, 90, 83 | 102, 52, 51 | 74, 32, 45 |
| sphere | 281, 215, 205 | 242, 112, 111 | 99, 99, 110 | 137, 139, 128 |

On the sphere the fourth point now chose its predictors afresh, since the first had needed a second pass. The expansions had 0.002 of that point's tolerance.

A profile under that load gave the pairs themselves 21 µs a site on a warm medium point, before the tolerances were set. Scaled by how much the load slowed other kernels, that is about 16, where they took 29. On four nodes that point moved 89 MB, where it had moved 124.

## What is left

The aim was 7 µs a site, and it was missed. Everything is made twice for its witness, which is about half of the cost. The fit of an expansion runs at about 30% of the core's peak, and its translation at about 50%.
A gang still makes the pairs of levels 0 and 1 in each node's halo again: a whole pair takes about 4 µs to make, and 27 to send.
