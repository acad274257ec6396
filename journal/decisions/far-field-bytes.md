# The far field's bytes, and its roofline

> Exports as whole numbers; moments made once on a node; even tables in a layer; the far field's roofline.

**Problem.** The far field was 29% of a late point in the plane, half of one in a slab, and most of a gang's traffic. The aim was half its time on every layout.
**That is missed.** It sends 37% fewer bytes, and takes a fifth to a quarter less time in a gang. On one node with AVX-512, at equal tolerances, the rough product in the plane takes what it did.

These are µs a site for both operators, as a geometric mean over uniform sites, cities, roads, the globe and a slab. Each is the worse of three alternate runs, with the better in brackets.
The machine was overloaded threefold, and one case varied by up to twice ([all runs](../runs/results/far-field-bytes.txt)). Counts are exact.

| | 3b9f3e80 | d04dc2d2 |
|---|---|---|
| one node, AVX-512 | 14.1 (10.3) | 14.3 (9.8) |
| one node, AVX2 | 24.4 (17.9) | 19.6 (16.3) |
| four nodes, AVX-512 | 21.5 (17.0) | 18.8 (12.7) |
| four nodes, AVX2 | 33.3 (21.9) | 22.2 (17.6) |
| rows sent for each site by four nodes: uniform, globe, slab | 0.94, 1.90, 1.91 | 0.58, 1.28, 1.23 |

Fewer probes and looser tolerances come [on top of that](narrower-bounds.md).

## The roofline

A late point on 65,536 uniform sites with a nugget of 4e-4, by timers inside the tasks. A core's peak is about 50 multiply-adds a nanosecond, and an entry takes 0.45 ns.

| For each site | Multiply-adds | Entries | µs at peak | Measured |
|---|---|---|---|---|
| rough, 48 vectors at 1e-8: near blocks | 96,000 | 1,450 | 2.6 | 3.1 |
| convolutions | 82,000 | | 1.6 | 2.3 |
| moments and polynomials at the sites | 43,000 | | 0.9 | 1.1 |
| shifts, tables, planning and copies | | | | 1.5 |
| fine, one vector at 1e-14: near blocks | 2,900 | 1,500 | 0.7 | 1.05 |
| convolutions | 8,600 | | 0.2 | 0.7 |
| tables in double-double | | | | 0.7 |
| the rest | | | | 0.8 |

The convolutions' counts are the planner's. So the rough operator's three large stages run at 70 to 84% of the peak, and only less arithmetic can halve it.
The balance of near blocks and convolutions is flat: no setting of eleven of the planner's constants gained more than the noise.

## What each change gains

| Change | By itself |
|---|---|
| **Exports as whole numbers** (d392250c). Vectors and moments are rounded to fixed steps, and a row takes the bits of its largest number. A moment is sent as its difference from what the lower ones predict, which loses nothing. | A moment takes 22 to 26 bits, where it took 41. The rounding moves a product by 4e-5 tolerances, where it did by 6e-5. |
| **A node makes a cluster's moments once** (a5441e37). Every task that read an export had made them from its sites again. | Multiply-adds for each site and vector, on four nodes: uniform 933 to 697, roads 1,772 to 1,113, the sphere 2,847 to 1,533, a slab 7,388 to 4,846. On one node, roads 973 to 661. It keeps up to one more row. |
| **No branch in the convolution's loop** (6dc49495). With AVX2 it had made the compiler spill a sum. | There a convolution takes two thirds of the time, against the matrix products of the same run. |
| **A kernel for one vector** (the same commit), in which one load from the table serves eight lines. | Convolutions 0.95 to 0.51 µs, and shifts 0.20 to 0.11. |
| A waiting table keeps only its staircase (the same commit). | A quarter fewer tables are made on the sphere. |
| **Even tables in a layer** (9d9a9a9f). Frames that nearly fill its thickness are given all of it. | In slabs, a fifth to a quarter fewer near entries, and 0 to 23% less time. A layer that follows the terrain gains nothing. |
| New prices for few vectors (the same commit). | The fine operator's near entries in the plane: 3,628 to 2,142. |
| Cutting a table in vectors (8a12c2c6). | 8% to about 5% of the rough product on the sphere. |

## Two bugs of ours

- **The passed-on moments lived in the operator,** and a large panel runs several products on one operator at once. They mixed their vectors, and failed their check. Each whole product now has its own store (d04dc2d2).
- **A huge known noise magnified the rounding at its site,** and the check had no bound. Sites with noise of their own now keep every bit (cdec0984), so they gain fewer bytes.

## Not built

The figures are estimates.

- *High degrees in single precision.* Rounding must stay 100 times below the truncation, and against powers the last coefficients are 1e4 times their Chebyshev size. Hardly a term would qualify.
- *Plane waves,* which make the convolution diagonal. A task reads a cluster only 3.4 times, and converting it costs one convolution. On equal boxes they might gain 1.6 times on the rough operator in the plane, and nothing on the sphere.
- *A rougher operator for the probes, from a sample of its errors.* The sample would gain 14 times in Lemma 14(b), but the witness then binds after 1.7. A witness of its own would cost half of what is saved.
- *High moments completed from low ones.* It would save about 7% in the plane and 15% in a slab, but needs a new term in Lemma 33.
- *Blocks between nodes on the sphere, factored through the longitudes.* It would take 2.5 of the fine operator's 9 µs there, but Lemma 24 could not sample them.
