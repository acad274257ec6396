# The regressions' arithmetic

> Single with a trace beats double without; no adjoint pass; two wrong gradients.

**Problem.** With kept predictors, a block's factor, weights and trace took 12 µs a site, and applying `U` 4. At the core's peak they would take 3.7 and 1.2.
A prototype had suggested a factor in double with no trace at all.

All times are from a shared Zen 5 whose load moved them by up to two times. Kernels alone are in µs for a block of order 352, which is usual, and stands for 48 sites.
Times in place are µs a site from single runs of `perf` on the medium case, and are good to about a fifth.

## Double with no trace lost

A factor in double makes `tr F` mere rounding, so Cholesky's backward error could stand in for the trace. I timed both ways with the same kernels, with the quads out of the cache.

| | Factor | Weights | Trace | All |
|---|---|---|---|---|
| AVX-512, single and a trace | 149 | 31 | 64 | **244** |
| AVX-512, double alone | 208 | 55 | | 263 |
| AVX2, single and a trace | 327 | 60 | 128 | **515** |
| AVX2, double alone | 613 | 120 | | 733 |
| AVX-512 at order 576, single and a trace | 525 | 94 | 188 | **807** |
| the same, double alone | 767 | 158 | | 925 |

Both ways then still wrote the dense copy that is described below. The times of double have no witness in them. It would also need a new lemma, a term for rounding the weights, and the trace all the same for hard matrices. So the trace stays, and the factor is still not trusted.
Counting would have told: single with a trace is 18 million flops' worth of double, against 22, and the gap grows with the order.

## What was changed

| Change | Before | After |
|---|---|---|
| The trace takes a run of squares from the first cache, and has one checksum for a block, not one for each row | 3.6 | 2.2 |
| The sill is a seventeenth term in the first elimination, so the store keeps no second copy of a quad | 1.6 | 0.1 |
| With kept predictors the weights show whether single will do, and nothing is sketched | 0.5 | 0 |
| Each solve follows its update in the registers, and quads are laid out by whole vectors | 5.6 | 4.3 |
| `U` adds into the vectors, or reads them, where they lie | 2.0 | 1.3 |
| The weights' norms and checksum are taken once, while they are in the cache | 1.2 | 0.5 |
| On AVX2 the sums stay in their registers: the weights alone, in µs a block | 91 | 58 |
| and the trace | 196 | 128 |

All together, on 40,000 medium sites against 9ca1d6ed, alternately, in µs a site. The portable kernels, on 16,000 sites, gain nothing that the load would let one see.

| | Factor, weights, trace and norms: before | after | Applying `U`, and sums: before | after |
|---|---|---|---|---|
| AVX-512 | 12.0, 12.7, 12.4 | 8.3, 7.7, 8.1 | 5.3, 6.4, 5.9 | 4.1, 3.0, 3.8 |
| AVX2 | 26, 27, 23 | 16, 20, 15 | 8.3, 10.7, 7.6 | 4.0, 5.4, 3.6 |
| portable | 59, 78, 72 | 49, 63, 74 | 18, 27, 29 | 22, 26, 37 |

**So the aims of 3.7 and 1.2 were missed.** The weights and the trace now run at 90% of the peak alone. The factor runs at 72% with its quads in the cache, and at 55% without.

**One checksum is enough.** Let `z` have each variable's largest weight. A wrong entry of `P = UA` moves `1'Pz` by at least as much as it moves the trace, so the miss of that one sum is charged.

**The compiler was the largest cost.** It made gathers of the diagonal square's update, of the fingerprint and of the sill, and spilled a sum in each inner loop of AVX2. Nothing showed that but the
profile by instruction. The same had happened to derivatives that depend on direction: mending them took an evaluation of CO2 with days, with its gradient, from 112 core-seconds to 83.

**When to use double.** On hard cases half of the flops were in double, and most such blocks were estimated to lose only 0.03 to 0.3 of their budget. Allowing 0.3 for all raised the bound by 2 to 30%.
So the allowance grows with the cube of the order, as the price of double does. A block also begins in the precision that the one before it needed.

## What lost

- **A dense copy of the matrix for the trace** (f3bd96fd). It doubles what a block holds in the cache. The trace was 0.3 quicker, and the factor 1.1 slower.
- **Fetching the next band's quads from the inner loop.** It gained 5% of the factor with cold quads, which is within the noise. What is left looks like misses of the page tables.
- **Kept predictors in the order of their quads,** for the cache's sake. No kernel was quicker.
- **A register tile for 48 vectors in the far field's plain product.** The tile of two vectors is already at the peak, and this gained 0 to 6%.
- **The range's derivative as `2ν(M(ν + 1) − M(ν))`,** for the Matérn `M`. Only the smoother term would be generated. Its traces and its far field took as long as before.

## The gradient by one adjoint pass was not built

A derivative's traces take about 13 µs a site: 3 for expansions, 2.3 for entries, 1.3 for rotations, 3.3 to store and find quads, and 2.5 for the trace itself. An adjoint pass would add up `S = UU'` by pairs of cells
and rotate it back, and only entries and expansions would be left for each derivative. But an attempt must have the same bits on any gang, so `S` is added up within a patch, and each patch repeats the pairs
round its edge, which the node's store makes only once. By my count two derivatives would take 25 against 29. Sending each pair to one owner would take 18, and hold 3 kB a site. It pays from about four derivatives.

**The aim of a gradient three times cheaper was missed by far.** On 40,000 medium sites a warm evaluation with its gradient took 104 to 121 µs a site, against 132 to 141 at ff42fc08. Each derivative still
takes 12 for its traces and 15 for its far field, though that is a thousand times rougher than the check's. I take most of that to be the near pairs and the planning, which each derivative repeats, but did not measure it.
One plan and one set of distances for all derivatives is the next thing to try.

A derivative that is diagonal, as the nugget's is with known noise, now makes no pairs between blocks.

An untried idea: the smoother term above has nearly all its Frobenius norm in the coarse variables. So the probes could give the regressions' share of its trace, to perhaps 0.01 standard errors.

## Two wrong gradients

- **The variance of random effects.** Its form was `Z'X` squared, and then combined. With a large variance the combination all but cancels, so the rounding was squared too. At 1e5 times the field's variance the gradient was
  0.3 standard errors off, and at 1e7 it was 2,000, under a bound of 0.001. The totals are now combined first, for the information too. Up to 1e8 the error is then below 3e-5, against rational arithmetic.
- **A field that is all but constant.** A derivative's expansions took their tolerance from the noise. But its error counts in standard errors, and there the whole derivative was below that tolerance. They now aim lower in proportion.
  Their error has [since](derivatives.md) been put in the gradient's bound.
