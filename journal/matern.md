# Generating the Matérn covariance

**Problem.** Every entry is generated about three times an evaluation, and a Bessel call costs 350 ns. The check uses
the same generator as the factor, so it cannot see the generator's errors. Nodes must agree on every bit.

**Chosen.** Polynomials of degree 9 in the *squared* distance, eight to each doubling. The exponent and three mantissa
bits are the index, so there is no root or logarithm, and an entry is a pure function of the squared distance.

- An octave is built when first used (33 take 0.7 ms). I had planned one table from the diameter down to a cut-off,
  but any cut-off leaves a slow path that near-duplicate sites or one outlier would hit.
- One value and slope a piece come from the Matérn's form as a Gamma mixture of Gaussians. All terms are positive and
  whole orders are not special. Bessel's equation gives the Taylor series, and Chebyshev economization shortens it.
  Nothing is interpolated, so the high coefficients carry no rounding noise.
- Against mpmath at 40 digits, on 700 points with smoothness 1e-9 to 10 and distance 1e-60 to 1000 ranges, the worst
  error was 1.1e-16 of the variance (`tests/matern.rs`).
- Correlations below 1e-30 become zero, so that no product in the factorization is subnormal.
- Coordinates are subtracted as given, so an offset costs nothing. Points on the sphere are double-double,
  because one double gave wrong answers (`accuracy.md`). That took them from about 0.95 to 1.36 ns an entry, on a busier machine.

## Speed

`cargo run --release -p cholla-covariance --example generation SITES 256`, one Xeon core, best of five, ns an entry on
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

CPUs without AVX-512 run the scalar form with fused multiply-adds. A property test holds the two to the same bits.

## Simulation

`simulate` draws the first 1,000 sites exactly, and each later one given its 47 nearest predecessors in random order.
The nugget is added last. 800,000 sites took 4.7 to 5.8 s on 32 busy cores, and 51,200 took 0.3 s. A test whitens samples of
2,000 with the exact factor and finds unit variance in both the exact and the approximate half.
