# The far field's moments, and what is made twice

> Moments in a staircase and in fewer bytes; tables made once on a node; all derivatives at once; the witness and its forecast.

**Problem.** With [tables](tables-of-differences.md), a gang sent half as many bytes again as with nodes. The sphere and a layer cost three to four times what the plane did, and each derivative nearly as much as `Sigma`.
**The aims are all missed:** 6 µs a site in the plane, 3 for all derivatives, and other surfaces within twice the plane. Sites with four coordinates still have no far field.

These are µs a site at 007a1d86 and at 52feaebd, for 49,152 sites, a range of 0.15 and a smoothness of 1.12. Each is the worse of three alternate runs, with the better in brackets.
The machine was overloaded fivefold, so one case varied by up to twice ([all runs](../runs/results/far-field-moments.txt)). They come from `farfield/examples/product.rs`, changed to centre the covariance and to take forms.

| | 32 vectors, at 7e-8 | 1 vector, at 3e-13 | Two derivatives, both operators |
|---|---|---|---|
| uniform, AVX-512 | 13.5 (12.6), 13.2 (7.8) | 8.2 (4.9), 6.9 (3.2) | 24.2 (22.1), 20.1 (11.6) |
| cities, AVX-512 | 19.1 (9.4), 16.5 (11.2) | 13.3 (7.0), 6.4 (4.5) | 23.9 (18.3), 18.7 (12.0) |
| slab, AVX-512 | 38.6 (26.8), 24.0 (15.9) | 20.3 (12.8), 11.4 (7.3) | 81.7 (58.1), 29.1 (22.5) |
| globe, AVX-512 | 37.6 (21.8), 24.4 (15.8) | 25.7 (23.3), 17.3 (10.8) | 79.7 (51.5), 33.7 (31.5) |
| uniform, AVX2 | 18.4 (11.6), 16.1 (12.3) | 7.3 (6.7), 9.4 (5.3) | 38.4 (35.8), 21.3 (19.2) |
| cities, AVX2 | 18.1 (12.8), 16.3 (11.5) | 10.8 (8.4), 8.8 (6.6) | 35.3 (27.8), 19.5 (16.3) |
| slab, AVX2 | 58.7 (42.2), 29.3 (20.5) | 30.4 (16.1), 15.4 (10.1) | 131.5 (69.4), 46.9 (34.0) |
| globe, AVX2 | 63.5 (36.5), 37.1 (25.8) | 44.5 (28.5), 22.4 (15.4) | 81.2 (65.9), 66.1 (46.3) |

## What each change gains

| Change | By itself |
|---|---|
| **Moments in a staircase** (fe908d56). A table's kept coefficients fill an ellipse in the plane, and nearly a cone across a thin layer. | A slab's 64 vectors: 52 to 31 µs. In the plane a sixth fewer moments, and no time that could be measured. |
| **The first part of a pair leaves its table, or its values, to the second** (the same commit). Over nine pairs in ten lie between two regions. | Timed only with the next row. One vector: the globe 21.6 to 12.6, a slab 13.4 to 8.9. |
| **A sphere's table** takes its chords from their separable form, and keeps latitudes in Chebyshev polynomials. The bound by the branch cut now holds at any difference of longitudes. | 48 vectors on the globe: 38 to 26. |
| **One operator for all derivatives** (5c4bc1f9, Lemma 34), with values in double-double, so that the fine one has tables. | Most of the last column above. Near entries for one derivative fell from 4,000 to 2,100 a site, and in a slab from 32,000 to 8,000. |
| **Planning stops sooner** (79147c1a). | 2.5 times fewer blocks are tried, for 0 to 5% more work. Planning: 0.62 to 0.25 µs. |
| The polynomials at the sites had been compiled to gathers (the same commit). | They took 0.8 µs, as much as their matrix products. |
| **The next pair's moments are fetched** a cache line for each step of the innermost loop (db324d33). | A convolution takes a fifth less in the plane, and a twelfth in a slab, measured against the near blocks of the same run. |
| **Exports in fewer bytes** (6129afac). | Below. Rounding the moments cost no time that could be measured. |

## What a gang sends

Rows for each site, with 786,432 sites on 39 nodes and a tolerance of 2e-8:

| | uniform | cities |
|---|---|---|
| nodes, [as first measured](far-field-in-a-gang.md) | 2.23 | 2.3 |
| tables, with moments in a staircase | 3.26 | 3.17 |
| and in fewer bytes | 2.44 | 2.89 |
| **and the planner pays for each row of another part** | 2.44 | 2.50 |

So it is still a tenth above nodes. The packages keep 2.7 and 2.3 rows. Of 18 other settings of the planner's constants, the best at the same error sent 10% less, and kept twice as much.

The bytes of a moment fall with its degree `d`. This is the rms change in a product at a tolerance of 1e-7, in tolerances, on the worst of five layouts and two models. Interpolation itself errs by 1e-2.
But rounding is not symmetric, and the check charges that at 50 to 600 times its size.

| Bits after the leading one | Bytes, on average | Change |
|---|---|---|
| 36 | 6 | 1e-2 |
| `44 - d` | 5.6 | 6e-5 |
| **`44 - 0.3 d - 4 log2(1 + d)`**, moved with the tolerance | 5.1 | 6e-5 |
| `44 - 0.6 d - 4 log2(1 + d)` | 4.5 | 3e-3, on roads |
| `44 - d - 3 log2(1 + d)` | 4.3 | 2e-2, on roads |

## The witness

**Sharing a block between regions opened a hole,** which two tests of tampering found before it was merged. A fault in such a block used to be unsymmetric. Now only the witness saw it, and with 900 sites it touched both groups.
It passed with an error of twice its bound, presumably by cancelling the rough operator's own error. The witness now also charges four times the usual size of that error, which it takes from the squares of its terms (1797f36c).

**Its forecast was wrong by up to a thousand times.** It assumed that `x` is white. Where the model does not fit, `x` is smooth, and less of the rough operator's error cancels. So early points of a path missed for this term alone.
These are squared sums of `x` over runs of sites, as shares of `|x|^2`, at 65,536 sites:

| | Runs of 64 | Runs of 1,024 | Witness, over the old forecast |
|---|---|---|---|
| CO2 | 0.08 | 0.02 | 0.1 |
| cities, a late point | 0.8 | 0.3 | 1.3 |
| a slab, the first point | 8.9 | 92 | 36 |
| a raster, the first point | 35 | 127 | 41 |
| roads, the first point | 49 | 687 | 1,020 |

The forecast now takes 2.5 times the first column and 0.7 times the second. That was fitted to 39 points. At the first points of the slab and the rasters, the fine operator's term fell from 0.7 to 2.5 tolerances to under 0.07.
On 21 points of seven new datasets it was 0.03 to 0.09, where the aim is about 0.05, and none took a second attempt.
Under a retry's small budget, the fine operator's proved term was also up to 45 times its share. That is probably the rounding of the tables' coefficients, on large moments. It is not mended.

## What failed

None of these three was committed. Each was a change of a few lines.

- *Packages packed like exports.* They kept 1.7 rows for 2.7, but every reader unpacked them, for a tenth more time. Making the moments of clusters up to 288 sites again kept 1.2 rows, for about the same price.
- *Tables for few vectors on the sphere.* Even at a tolerance of 4e-9 the planner chose them for only a twelfth of the pairs, and nothing was gained.
- *Fewer terms in a table.* A fivefold error bought 12% of the work.

## Not built

The figures are estimates.

- *The mean latitude as a third variable.* On a globe of 65,000 sites the least boxes are 11 degrees wide, and it would still need 11 nodes at the fine tolerance.
- *Blocks between nodes on the sphere, factored through the difference of the longitudes.* A pair would take 12 µs for 31, and a derivative's 14 for 62. That saves 2 µs a site, and 7 of a gradient.
- *Moments kept against Chebyshev polynomials,* and converted by each reader. A third of them could then be left out, and the rest narrowed further. That is the way to halve the exports again.
- *A far field in four coordinates.* With 50,000 sites on four days, a box would have about as many nodes as sites, so every entry is as cheap. It needs frames of longitude, latitude and time, and would pay from some 200,000 sites.
- *Single precision for the probes.* Their images must be good to about 1e-7 a site, and single gives 2e-6 at best, even with each level centred by itself.
- *Weighing each site by its own precision,* with no nugget. It would allow about eight times the tolerance.
