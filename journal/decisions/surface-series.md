# Far pairs by Taylor's series on the surface

> Far pairs of a plane or a sphere by Taylor's series; cheaper witnesses, and those that would not be.

[Each cell's highest degrees have since been dropped](kernels-in-place.md#what-each-change-gained).

**Problem.** An expansion interpolated the covariance on the box of two cells' differences ([upper-levels](upper-levels.md)). On the sphere that box has three axes, so nearly all pairs of level 1 came from their
4,096 entries, twice over. In the plane, sampling and fitting took as long as the translation, and a derivative paid that at any tolerance.

## The design

Lemmas 37 and 38 have the mathematics. Three things made it cheap.

- *Wrong guess,* in [upper-levels](upper-levels.md#options): that Taylor's series gains half as much a degree as Chebyshev's. That holds for the worst pair of corners. The trace needs only the Frobenius norm, in which a square has a radius of 0.53 sides and not 0.71.
  With twenty degrees in place of sixteen, fewer pairs are near than before.
- A radial function has the same Laplacian by both of its points, on the sphere too. With powers of the Laplacian for a basis, the coefficients have three indices and not four, and each takes one multiply-add.
- Cells that are turned to face each other need half the products. Four variables' complex moments are then one cache line, so a reader of the smooth variables fetches a quarter of a cell.

Moments cannot be moved between centres on the sphere, so each cell takes its own from its sites. The interpolant stays for sites in space, and for anisotropy, whose derivatives depend on direction.

## What each change gained

These are counts for each cell of level 1, at a warm point on 50,000 sites. One program ran both kinds of expansion. Squares of 256 entries include the witness's.

| | Near pairs of level 1 | Expansions | Squares of entries | The same, with one witness for a mixed pair |
|---|---|---|---|---|
| CO2, on the globe | 61, **18** | 37, 110 | 2,586, **1,212** | 995 |
| sphere, smoothness 2, mixed | 191, **50** | 42, 241 | 8,519, **4,049** | 3,450 |
| cities | 34, 30 | 99, 102 | 1,592, 1,457 | not mixed |
| uniform | 19, 15 | 78, 67 | 1,074, 911 | not mixed |

The first figure is the interpolant's. The times are of the whole process, by `bench/paths.py --seed 31 --sites 40000 --points 4 --start 0.5` with the AVX2 kernels. The two took each point in turn, but there was **one run**, on a machine with twice as many busy threads as cores.

| | sphere | CO2 | uniform | cities | roads | swaths | raster |
|---|---|---|---|---|---|---|---|
| times cheaper, with the checksum | 1.23 | 1.14 | 0.95 | 1.09 | 0.99 | 1.06 | 0.97 |
| peak MB: before, after | 574, 560 | 543, 542 | 513, 538 | 583, 606 | 812, 792 | 483, 513 | 509, 538 |

So in the plane the gain is within the noise, and **it costs up to 6% more memory**. Against 007a1d86, `no_nugget` took 11% more. The moments take 595 bytes a site where they took 360; the rest was not traced. In profiles of two of those paths the expansions took 7.4 and 10.0 µs a site before, and 6.5 and 10.0 after.

- *Wrong guess:* that a series would take 0.5 µs. On the busy machine it took 1.4. Only a third of that was the translation. A quarter was the last product, a sixth the turning of moments that had just been fetched, and a sixth the Laplacians, which were then rewritten.
- **The checksum** replaces the second expansion where a pair has several rows of quads. With the new Laplacians it took the kernel from 5.2 to 3.6 µs a site on cities, and from 5.4 to 4.2 on CO2. On the smooth sphere it gained nothing: the tolerances there are too near rounding to have room for its slack.
- **Norms of the moments** in place of those over the sites lowered the orders by less than a fifth of a degree.
- **Mixing only the columns that are read** leaves 10.5 to 12 of 16, and took a tenth off that kernel.
- **Fetching tiles and seals ahead** took the audit and the search for tiles from 1.5 µs a site to under 1 on cities. The lookups themselves did not gain.
- *Lost:* fetching forty free lines of a row ahead, in place of eight. Keeping a pair still waited two fifths of its time for its writes to land. It was three lines, and was not committed.

## Witnesses that would not be cheaper

These were counted, and not built.

| | Why not |
|---|---|
| An expansion of lower order, whose slack is charged once | A pair's tolerance already follows its weight. One fault reaches all its readers at several levels, so a slack that can be proved harmless is only about a hundred tolerances, or three degrees. |
| The probes' estimate of each block's trace | It sees about 2e-3, which is within the tolerance only above some millions of sites. |
| A checksum for a projection, or for a smooth quad | One vector costs as much as four. |
| One witness for the entries of unmixed pairs too | Their fingerprints would cost two thirds of what it saves. |

## What is left

The aim was 6 µs a site in the plane. Pairs still take about 15 on a busy machine: 4 for entries, 3 for rotations, 4.5 for expansions and 4 for the store.

- Layers and four coordinates gained only by the changes to mixed pairs and lookups. The series would extend to a surface times a line, with one radial function for each power of the height. Its bound then needs rings in two variables.
- Moments above degree ten could be single, which would give back the memory.
- A mixed tile takes its row's lock sixteen times, and zeroes 80 kB of scratch.
- A near pair costs several times an expansion of order twenty, so one that misses its tolerance a few times over would be the better choice.
