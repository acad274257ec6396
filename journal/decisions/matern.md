# Generating the Matérn covariance

> A Bessel function in a nanosecond.

**Problem.** Every entry is generated about three times an evaluation, and a Bessel call costs 350 ns. The check uses
the same generator as the factor, so it cannot see the generator's errors. Nodes must agree on every bit.

**Chosen.** Polynomials of degree 4 in the *squared* distance, 256 to each doubling (at first degree 9, and eight). The exponent
and eight mantissa bits are the index, so there is no root or logarithm, and an entry is a pure function of the squared distance.

- An octave is built when first used (33 take 0.9 ms). I had planned one table from the diameter down to a cut-off,
  but any cut-off leaves a slow path that near-duplicate sites or one outlier would hit.
- Eight values and slopes an octave come from the Matérn's form as a Gamma mixture of Gaussians. All terms are positive and
  whole orders are not special. Bessel's equation gives the Taylor series, and Chebyshev economization shortens it.
  Nothing is interpolated, so the high coefficients carry no rounding noise. Those values [now come](rounding.md) from Bessel's equation
  in double-double, so that an entry's error can be proved.
- Against mpmath at 40 digits, on 700 points with smoothness 1e-9 to 10 and distance 1e-60 to 1000 ranges, the worst
  error is 1.2e-16 of the variance (`tests/matern.rs`).
- Correlations below 1e-30 become zero, so that no product in the factorization is subnormal.
- Coordinates are subtracted as given, so an offset costs nothing. Points on the sphere are double-double,
  because one double gave wrong answers (`accuracy.md`). That took them from about 0.95 to 1.36 ns an entry, on a busier machine.

## The first table: eight pieces, permuted

`cargo run --release -p cholla-covariance --example generation SITES 256` as it then was, one Xeon core, best of five, ns an entry on
uniform sites, with allocation and zeroing of the tile:

| AVX-512 kernel, on blocks of 16 rows | 51,200 sites | 4,096 sites |
|---|---|---|
| **two octaves in registers; wider blocks swept pair by pair** (16 columns) | 0.89 to 0.91 | 1.15 to 1.23 |
| the same, 32 columns | 0.91 | 1.32 |
| up to ten octaves by chained masked permutations, scalar beyond | 1.01 | 1.23 |
| the same, four vectors interleaved | 1.06 | 1.49 |

The aim was 0.7 and it was missed. I guessed that the chain of multiply-adds was waiting on itself, but interleaving
only made it slower. The loop is 28 vector operations for 8 entries on two ports, which is about 0.75 ns at the clock
that 75 Gflop/s implies. One polynomial fitted to each block would need about 16, but an entry would then depend on
its block, and it would save about 1 ns of the 27 to 40 that a whole evaluation spent on an entry at 51,200 sites. Not built.

## The second table: 256 pieces, loaded whole

**Problem.** Without AVX-512 the generator was a scalar loop: 3.8 ns an entry on Zen 3. The multiscale method does little else.

I meant to do with AVX2 what AVX-512 did, and keep a few pieces in registers. But its cheap permutation chooses between two
doubles only. At 20,000 uniform sites a column of 16 entries spans about 1.2 of the eight pieces, so by my estimate
40% of columns would miss a window of two, each on a branch that cannot be predicted. Four pieces of degree 11, or one
of degree 18, miss less and do more arithmetic. All three came to ten cycles or more for four entries on paper, and none was built.

**Chosen:** the other way, so many pieces that one is a single 256-bit load. Its terms of degree 3 and 4 are below 2e-9 and
share a word, 36 bits and 28; what they lose goes into the lower terms, as in economization. Each entry loads its own piece, and a
transposition gives one register for each power. No branch depends on how compact a block is, and both vector kernels work alike.
An octave is 8 KiB. The 64 round the range lie side by side, so that a squared distance's bits are an address. A block of 16 x 32
that reaches outside them, as any with a zero distance does, goes entry by entry through the same pieces.

`generation SITES 256`, best of five, ns an entry, in panels of 16 and of 64 columns. Zen 3 had 8,000 sites and nothing else to do;
its figures are medians of three runs. The Xeon had 20,000 and other work, and at times took twice as long as shown.

| | Plane | Cube | Sphere | 33 octaves |
|---|---|---|---|---|
| Zen 3, scalar, eight pieces | 3.93, 3.81 | 3.93, 3.81 | 3.94, 3.81 | 0.93 ms |
| Zen 3, AVX2, 256 pieces | 0.89, 0.83 | 0.98, 0.91 | 1.28, 1.21 | 1.1 to 1.5 ms |
| **the same, two inserts made blends** (one run; set-up on every panel) | 0.86, 0.79 | 0.97, 0.90 | 1.27, 1.19 | |
| Xeon, AVX-512, eight pieces (whole tiles, with their allocation) | 0.94 | 1.11 | 1.09 | 0.71 ms |
| **Xeon, AVX-512, 256 pieces** | 0.64, 0.61 | 0.87, 0.80 | 0.96, 0.83 | 0.86 ms |
| Xeon, AVX2, 256 pieces | 0.74, 0.70 | 0.83, 0.81 | 1.07, 1.00 | |

The aim for AVX-512 was 0.5, and was missed: the loop is still 26 vector operations for 8 entries. Zen 4 and 5 were not measured.

I expected 0.55 on Zen 3, and again blamed the chain of multiply-adds. A C++ copy of the loop took 0.76, of which the distances were
0.17. Loading one vector ahead gave 0.74; two ahead 0.77; both passes in one loop 0.77; blocks of 16 or 64 columns 0.76 and 0.74; whole pieces
and `vperm2f128` 0.77; broadcasts and blends 0.79; offsets loaded in pairs 0.76; and blends for the upper half only 0.71, which was kept.
Thirteen loads for four entries are the likely limit.

The sphere costs eight more additions a vector. Dropping the second doubles for distant pairs would cost several units in the last place, and was not tried.
Nor were the octaves made faster: they take about a millisecond of an evaluation.

**Accuracy** hardly moved. Against the closed forms in extended precision, at 40,000 distances from 0.001 to 32 ranges, in units of 1e-16 of the variance:

| Worst, and root mean square, at smoothness | 0.5 | 2.5 | 9.5 |
|---|---|---|---|
| eight pieces | 1.3, 0.37 | 1.4, 0.43 | 1.5, 0.42 |
| 256 pieces | 1.5, 0.39 | 1.7, 0.43 | 2.2, 0.45 |

A piece's constant is rounded only once, so above a correlation of 0.99 both give 1.1 and 0.45. `CHOLLA_KERNELS` chooses the
generator's kernel too, and a property test holds all three to the same bits.

## Simulation

`simulate` draws the first 1,000 sites exactly, and each later one given its 47 nearest predecessors in random order.
The nugget is added last. 800,000 sites took 4.7 to 5.8 s on 32 busy cores, and 51,200 took 0.3 s. A test whitens samples of
2,000 with the exact factor and finds unit variance in both the exact and the approximate half.
