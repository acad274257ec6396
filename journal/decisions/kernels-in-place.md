# The kernels of a warm point, against their roofline

> A profile of a warm point by kernel, what tuning them gained, and why the sphere's far field stays as it is.

**Problem.** A warm point took 46 µs a site, and its arithmetic at the peak of the core would take 16. The widest gaps were the series and rotations, the store of pairs, and the factors and traces.
The aim was to close a good part of them. **It was missed: a point is 0.99 to 1.09 times cheaper.**

All times are µs a site on one thread of a busy Xeon, whose cores each ran two threads. The same work took 53 to 83 there. So two programs ran side by side, and a profile is scaled by the kernels that both share.
A kernel by itself was timed in one process with its old form, in 61 turns each, and the figure is the median ratio. No AMD CPU was at hand, so AVX2 is `CHOLLA_KERNELS=avx2`.

## The roofline, by counts

*Wrong guess:* that the gaps were the kernels' fault. On this machine the innermost loop of a plain matrix product does about three vector operations a nanosecond, which is half of the peak. Against that, the large kernels were near their limit already.
These are counts for a warm point of `medium` at 200,000 sites, with AVX-512.

| | For each site | Thousands of vector operations | At three a nanosecond | Measured |
|---|---|---|---|---|
| entries | 5,400 for pairs, half of them the witness's; 2,300 for the far field | 25 | 8.2 | 10.1 |
| factors and weights | | 17 | 5.7 | 7.0 |
| traces | | 8.5 | 2.8 | 2.9 |
| near products and moments | 110,000 multiply-adds | 14 | 4.6 | 4.1 |
| series | 3.6 calls, of mean order 13; four in five have one row of quads | 11 | 3.6 | 7.0 |
| rotations | 21 squares; seven in ten want only the smooth quad | 7 | 2.3 | 4.4 |
| convolutions | 0.17 rough and 0.09 fine | 9 | 3 | 5.1 |
| all else | | | | 30 |

The last row is hundreds of functions. None but the copies and the clearing of memory takes over 1.4, and most of their time is misses of the cache. Huge pages were in use already.

## What each change gained

| | By itself | In a point |
|---|---|---|
| **The factor's innermost loop for AVX2, in assembly.** The compiler kept one of its twelve sums in memory, in a release too. | | factors 12.2 to 10.5 on `medium`, and 9.6 to 8.7 on cities |
| **A cell's highest degrees are dropped from a series** (below) | | series 8.4 to 7.2 with AVX2, and 13.3 to 11.1 at a first point. The search for them takes about 0.3. |
| **The series' short loops are unrolled,** and its last product takes up to four quads of columns at once | 1.07 to 1.27 times; 1.03 to 1.13 with AVX2 | 6.5 to 5.4 and 7.7 to 6.7, in two runs with AVX-512 |
| **Ragged products have a fast band for any width** | with AVX-512: 1.2 at a width of 48, 1.3 to 1.6 at 40, 1.8 to 2.2 at 8, and none at 32; none with AVX2 | none at 30 probes |
| The choice of a series' order has explicit vectors | | 1.3 to 1.2, which is within the noise |
| Buffers are cleared by `memset` or not at all; a convolution's list has its offsets ready; a pair's remoteness stops early | | about 0.3 each for the first two, and 0.1 |
| Lines take two vectors at a time with AVX2, where three had a sum in memory | | not timed; that loop was half of their 2.2 on cities |

The spilt sums were found by searching the program's disassembly for short loops that have eight or more multiply-adds and a store to the stack. That is worth doing after each change of compiler.

**Dropping a cell's highest degrees.** A series kept all products of two terms whose degrees add up to less than its order. Those of one total degree `n` are in proportion to the binomial coefficients, so a product that has all of it from one cell is about
`2ⁿ` times smaller than their sum. The proof of Lemma 38(a) bounds each pair of degrees, so these are dropped and charged, up to a fifth of the tolerance for each cell. By an estimate for equal cells, order 13 then reads the moments below degree 11, and order 20 those below 14.
The expansions' share of the bound went from 0.055 to 0.056. On smooth roads it grew by a fifth, so each cell [now has a twentieth](../runs/later-paths-against-2bd36ceb.md#the-roads).

## The new profile

With AVX2 at 100,000 sites, from one run of each. The entries, rotations and traces did not change, and are scaled to 20 together.

| | `medium`, warm | cities, warm | `medium`, first point | cities, first point |
|---|---|---|---|---|
| series, with the choice of order | 8.9, **7.3** | 8.2, **6.7** | 11.9, **9.9** | 9.9, **8.6** |
| factors and weights | 12.2, **10.5** | 9.6, **8.7** | 13.1, **10.6** | 9.3, **8.7** |
| near products and moments | 7.8, **7.1** | 6.4, **5.9** | 8.6, **8.6** | 7.0, **6.8** |
| convolutions | 6.6, **6.0** | 3.4, **3.1** | 6.4, **5.7** | 3.2, **2.9** |
| the process, scaled | 79.8, **73.5** | 69.9, **65.7** | 108.6, **103.7** | 86.9, **84.6** |
| the process, as it was measured | 108, **104** | 118, **114** | 247, **241** | 254, **241** |

`bench/paths.py` against b7944148, with AVX2 and five points of 40,000 sites from seed 77, gave a geometric mean of 1.02: uniform 1.01, cities 1.04, roads 0.99, swaths 1.04, raster 1.05, the sphere 1.00 and no nugget 0.99.
With three points of 100,000 sites from seeds 78 and 79, uniform gave 1.00 and 1.05, and cities 1.09 and 1.02.
All 116 answers agreed. The peak of memory was from 4% lower to 8% higher, which was not traced. The newer program also had some changes to the engine.

## What failed

| Idea | Why |
|---|---|
| Order 22, which the moments allow once their highest degrees are dropped (474f450e) | Entries and rotations fell from 19.3 to 16.7, and series rose from 8.7 to 10.5. The runs differed by as much as that gain, and Lemma 38's constants would have changed. |
| One lock for all the pairs of a tile (2a08d1cc) | The time moved to the writes. Reserving, counting and filling took 1.5, where they had taken 1.3. |
| Unrolling the rotations | 0.88 to 1.26 times by mask with AVX-512, and nothing with AVX2 |
| Tolerances of the pairs 3, 10 and 30 times looser | The first two saved nothing. The last saved 3 of 26, but took a third of the bound, and the regressions then had 12% more flops. |
| Half the price for tables and entries, as would suit AVX2 | no gain |
| Moments from the sites only up to 192, and not 384 | It saved about 0.8 with AVX2. Packages would keep more moments, and that was not measured. |

These were only counted.

- *Planning eight series at once.* A plan is 0.3 µs, and what it waits for is the two cells' heads and the ring.
- *A table of entries in registers.* Sixteen pieces need degree eight, which is as many operations as the present loads and shuffles.
- *The trace without the targets' zero squares* would save 8% of its products, or 0.3 with AVX2.

## The sphere's far field was not rebuilt

The sphere took 104 where the plane took 70. Its fine operator generates 13,300 entries a site, against 840, because a table in three variables costs more than the nodes of both boxes.

- **The series of the pairs** end at order 20, so at the fine tolerance two clusters must be 4.8 sides apart, where nodes need about two. Moments cannot be moved between centres either, so unions would keep their nodes.
  By a count, the operator would fall from 24 to about 12, which is a ninth of a point. It needs a second kind of moments in packages and exports, and the rounding of its coefficients in Lemma 14.
- **Interpolating a block of nodes along the difference of the longitudes** needs 27 values for each pair of latitudes, in place of 270. A block would take about 42 µs in place of 115, which is 7% of a point, but its entries would be charged twice the rounding.

Neither was built.

## What is left

- Nearly no series now reads a moment above degree 15. Without those the moments would take a third less memory, and a new basis less time. Cells of very unequal size would then be near more often.
- The witnesses of pairs are still an eighth of a point.
- The same cut by degrees should suit a table's convolution, and would shorten exports too. In powers it needs another term in Lemma 33.
