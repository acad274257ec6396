# The far field

> The product in linear time: two bounds on interpolation, two operators, and the argument against faults.

**Problem.** The check multiplied its vectors by all `n^2 / 2` entries. At 400,000 sites that was 137 core-seconds, and it grew
fourfold with each doubling. Interpolating distant blocks makes it linear. But the check trusts nothing, so the interpolation needs a
proved error, and the fingerprints that stood witness to the entries need a successor.

Most pairs now have a [table](tables-of-differences.md) or a [coupling](couplings.md) in place of the nodes of this page.

Times below are from one thread of a shared and busy Xeon, and are good to about 20%. Counts of entries are exact.

## The error between two boxes

Each box is interpolated at Chebyshev nodes, with an order for each axis. The axes are taken one after another, so the error is at most
`e1 + L1 e2 + L1 L2 e3 + ...`, where `e` is the error along one side with the other coordinates held, and `L` a Lebesgue constant. On the
sphere the axes are longitude and latitude: the squared chord is an entire function of both, so poles and the date line need no special case.
There are two bounds on `e`, and the smaller counts.

**Gaussian by Gaussian** (`interpolation/gaussians.rs`). The Matérn is a mixture of `exp(-rate * s)`, with `s` the squared distance. So are its
derivatives, with signed weights. If a function is at most `M` on the Bernstein ellipse `rho`, then `p` nodes leave an error of at most
`2 M rho^-p (rho + 1) / (rho - 1)`. For one Gaussian, `M` follows from the least real part of `s` on the ellipse, which has a closed form. *Each rate
gets its own ellipse.* A wide Gaussian can go far beyond `Re s >= 0`, and a narrow one has died out at the other box. A family need only
bound the weight of its rates in an interval. The rest does not depend on the model, and is tabulated once in a process.

**By the branch cut** (`interpolation/cut.rs`). Those errors cancel between rates, and a bound on their sizes cannot see that. The Matérn is analytic
but for `s <= 0`, where its imaginary part is at most `pi (|s| / 4)^nu / (Gamma(nu) Gamma(nu + 1))`. Hermite's formula then becomes an integral along the
cut. `ln rho` is the potential of the side, so by Jensen's inequality `rho` grows along the cut at least as `sqrt(1 + k^2 / q)`, and the integral is a
Beta function. This bound knows the direction of the other box: one side apart, it gains 5.8 an order along the line between them, and 4.2 across.

| Bound | Median and worst error, over the bound | Entries a site, at tolerances of 1e-6 and 1e-12 |
|---|---|---|
| the design's: one ellipse, within `Re s >= 0` | 2e-4, on its one case | 14,000 to 16,000 at 3e-12, with one order of 24 |
| Gaussians, and orders for each pair | 4e-3; 0.18 | 3,200; 8,300 |
| **and the branch cut** | 8e-3; 0.80, over 29,751 drawn pairs of boxes | 2,030; 5,150 |

The counts are for 100,000 uniform sites and the medium model. Over the whole globe the cut took 5,400 and 13,800 down to 3,700 and 10,000.
A pair whose covariance is below the tolerance is dropped, and the mixture bounds that too.

## The operator

The tree is cut down to *regions*, and at midpoints within them, so that a box hugs a town. At first it was the far field's own, with regions of 3,000 to
16,000 sites, and the figures on this page are for that tree. Now [the regions are the multiscale method's spans](far-field-in-a-gang.md).

A cluster keeps its moments against Chebyshev polynomials. Truncating those gives the weights at *any* lower orders exactly, so every pair has orders of
its own. A block is accepted if its error has a Frobenius norm below one tolerance. Of the ways to take it (each side at sites or at nodes, or cut in two)
the cheapest by count wins. Varying the planner's three thresholds moved that count by under 1%.

| Who multiplies a block between two regions | Sites to moments and back, µs a site | All of a product with 64 vectors |
|---|---|---|
| one of them, both ways, and it sends the other's half back (5701de4) | 8.3 | 22 to 25 |
| **each, one way, from moments that the other has made** | 1.9 | 19 to 22 |

*Wrong guess:* that generating each entry once was what mattered. With 64 vectors an entry is an eighth of its own cost, and the first design took
the moments of each site 3.7 times. The second generates nearly half of the entries twice, which costs the one-vector product about 1 µs, and has no sums to send back.

## Two operators

The probes only measure `|F|^2`, but they are 62 vectors. The data's term `x' Sigma x` is of first order, but it is one vector or a few. So a *rough*
operator, with error `R`, takes all the vectors, and a *fine* one, with error `E`, takes the data's again. The check gets the fine product of the data.

- **The probes** see `F - U'RU`. If `d` bounds `|U'RU|`, half of `|F|^2` moves by at most `d (|F| + d)`, and the eigenvalues by `d`. For `d` we take
  the smaller of `|UU'|_2 |R|` and `|UU'| |R|_2`. The nugget bounds `|UU'|_2`, and the overlaps of the probes bound `|UU'|`.
- **The data.** Let `n_i` be the sum of the norms of the blocks of `E` that site `i` is in. Then `|x'Ey|^2 <= sum(n x^2) sum(n y^2)`. The error in `z`
  is at most `|U|_2 max(n) |x|`.
- **Rounded entries.** One entry between nodes is shared by many sites, so its worst case is charged: its error times the 1-norms of the weights on both
  sides. That error includes what rounding the nodes' places can do. Moments cancel, so the sum is about `20,000 e |x|^2`, where every entry gives `0.6 n e |x|^2`.
- **The chance of a wrong answer** gains one tail, of `exp(-38)`, for `|UU'|`. The other margins hold only if the matrix does not depend on the probes.
  So the tolerances are chosen from the data's `x` alone.

The tolerances are forecasts, and only steer. The bound is added up from the pairs that were used. On 19 cases of 50,000 sites with a nugget, the far field's
terms for interpolation came to 0.02 to 0.15 of the tolerance in all but one, where the fine tolerance had met a floor that is now lower. The regressions' budget leaves them that share.

*Wrong guess:* that a bound on `|UU'|` was a detail. With no nugget, `|UU'|` belongs to the closest two sites, and the rounding of the nodes' entries times that
was 0.85 of the tolerance, whatever the orders. Three changes took it to 0.014: 62 probes for the overlaps (a margin of 8.6, not 37), the spectral norm of `R`, and
bounding rounded entries through the 1-norms of the regressions. Where the far field is still what fails, the next attempt takes every entry.

## Faults

A fault that leaves the operator unsymmetric shows in `G'FG` and in `g'z - w'Fg`, [as before](check.md#faults-that-the-probes-cannot-see). The fine product is no
exception, because the part of that asymmetry which comes of there being two operators is measured and taken out. That covers every tile that carries vectors
or moments, and every block between two regions, since each region generates its own. What is left are the blocks that one task uses both ways.

| Symmetric fault | What stops it |
|---|---|
| An entry, a node, a weight or a polynomial is wrong in the fine operator | The *witness*, below |
| The same in the rough operator | The data's answer does not use it, and the witness shows it. Where `x` is too small for that, it adds its own square to `F^2`, which the overlaps charge. |
| A pair is lost or doubled, or the two regions of a block disagree on its pairs | The pairs of a region must have exactly as many entries as its rows of the matrix. The witness again. |
| A step that brings a package is lost | The task knows which regions it needs, and fails |
| A tolerance is wrong | Nothing need: the errors are those of the pairs that were used |

**The witness.** The two operators are planned, generated and summed apart, and their tolerances differ by at least 16. Let `d` be the difference of their
products with `x`. For each group of 1,024 sites `|x . d|` is added to the bound. A fault that moves `x' Sigma x` by `f` moves those sums by `f` in all. So it is charged
in full, unless it cancels the rough operator's true error in the groups that it touches. Even then the other groups' errors are still charged, and the fault passes
only if it touches most of them. This is an argument and not a theorem, like the one for damage to `z`.

**What is measured and not proved.** The rounding of the sums in the passes up and down, and in the blocks' products, has no term of its own. The two operators round
differently, so the witness measures it, and so does the asymmetry. It is about 2e-14 of `|x|` at 100,000 sites.

**What is trusted.** The tree, with its copies of the regions' sites, is kept with the dataset and serves both operators. A damaged box would show in the witness, as it
would spoil the two unequally. A damaged coordinate would not. The gradient's forms have a proved error but no witness.

**Review found a hole that needed no fault.** Sites that met nodes were measured from one of their own number. A leaf that holds a dense town and a far outlier
then rounded the town to the size of the leaf, alike in both operators: an error of 6.2e-9 under a bound of 4.4e-9. They are now measured from the nodes' centre.

## What is tested

- `farfield/tests/bound.rs` holds drawn pairs of boxes against their bounds, on the plane, in thin slabs, at the poles and across the date line.
- `farfield/tests/product.rs` holds whole products against every entry. On 1,000 drawn cases of 13,000 to 14,000 sites, in ten layouts, the worst error was 0.045
  of its bound.
  Once, at 800,000 sites in cities, `x'Ex` was 8.5e-11 under a bound of 6.2e-5 (`farfield/examples/product.rs`).
- Against [exact values by Fourier transform](exact.md), rings, a lon/lat grid and repeated stations of 100,000 sites were off by 4e-12 to 1.2e-11, under
  bounds of about 1.3e-9. Rings of 800,000 were off by 3.1e-11 under 2.7e-9, at the second attempt: the first missed by 6%, and a quarter of its bound was the far field's.
- `likelihood/tests/multiscale_tampering.rs` damages a tile of each class, loses and doubles steps, flips bits in entries, weights and values, and scales or loses
  whole panels. `schedules.rs` loses nodes and demands the same bits.

## What it costs

µs a site, for 100,000 sites and the medium model, with the entries a site in brackets:

| | 64 vectors, at 4e-7 | 1 vector, at 2e-13 |
|---|---|---|
| uniform | 21 (2,300) | 10 (6,000) |
| cities | 18 (1,800) | 8 (4,500) |
| roads | 12 (840) | 5 (3,000) |
| the globe | 31 (3,700) | 19 (10,000) |
| a slab 0.003 thick | 86 (12,400) | 60 (34,600) |

With 32 vectors the first figure is 13. At 800,000 sites in cities the one-vector product took 7.6 µs and 5,000 entries a site, so it is linear. On 16 nodes
the regions sent each other 4.6 copies of the vectors. With a gradient by four parameters, at 100,000 sites and side by side, all the products took
a quarter of what they did by every entry.

The aim was 10 to 15 for both together, with 30 probes. That takes 22, and with today's 62 probes 30. It is missed by more for small nuggets, where the rough tolerance falls to 1e-9 and
below. The rough product is bound by its arithmetic, at about 60 Gflop/s. A solid cube interpolates nothing at these sizes, and the count sends it to every entry.

## Not built

The figures here are estimates.

- *Single precision for the probes.* The rounding of `Sigma X` would be about 1e-4 a site after `U'`, and `Fg` itself is 4e-5.
- *Measuring `R` instead of bounding it.* Its true norm is 30 to 1,000 times below the bound. But seven probes through the fine operator need a margin of 200, and
  fifteen cost more than they save.
- *One matrix for each offset on a regular grid of boxes,* compressed by SVD. It might save two thirds, but every node would spend about 60 ms an evaluation making them.
- *The whole factor's check.* It is of first order, so all its vectors would need the fine tolerance. That check is 15 to 30% of a method which now serves small
  datasets, solid clouds and matrices so ill-conditioned that rounding decides. The far field gains nothing on the first two. It takes every entry.
- *A finer bound on what rounding the nodes does,* from the slope between the two boxes' distances. This one was tried, and gained 1%.
- *Nodes in double-double.* When the worst case of rounded entries is too large, the forms are [measured again](rounding.md) from every entry, in quadratic time.
