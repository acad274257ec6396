# One node's arithmetic outside the far field

> Where one node's time goes outside the far field: the trace, the basis, and what did not pay.

**Problem.** The regressions, the bands and the audit were 60 of 110 core-seconds at 800,000 sites, and a gradient's traces cost as much
again. Counted over their flops, the regressions ran at 9% of the core's peak. **The aim was to halve all this, and it was missed:** the
likelihood's part fell by about an eighth, the derivatives' by a quarter, and the basis by three fifths.

All figures are from one AMD Zen 5 VM with two to three runnable threads for each core. The same work varied by 15% or more from run to run.
Times are `perf` samples, given to task classes by the evaluation's trace, with the old and the new program running at once. Both were built incrementally, which inlines less.

## Where the time goes

*Wrong guess:* that 9% of peak meant slow kernels. The factor and the rotations do about four billion multiply-adds of 512 bits a second, which
seems to be near what a shared core gives. But the factor is only a tenth of the work, and the rest is spread thin. Seconds of one warm
evaluation of cities at 100,000 sites, of which these classes took about 8:

| Piece | Seconds |
|---|---|
| expansions: fitting and translating | 1.5 |
| expansions: planning, and the tables of pairs | 0.9 |
| the factor, its sketches and the weights | 0.9 |
| rotations and their reviews | 0.9 |
| weighing candidates | 0.6 |
| finding quads in the workspace | 0.4 |
| the trace (after the change below) | 0.4 |

Generating entries, copying and clearing memory take most of the rest. The counts for medium: the finest level makes 1.7 million pairs of cells, or 260 for
each cell, and its traces alone need 1.1 million. Level 1 makes 850,000 expansions: 380,000 for its regressions, 180,000 for the level above,
and 290,000 as second witnesses. A block takes five rounds, and weighs three times as many quads as its trace reads.

## What was kept

- **The trace multiplies straight from the stored quads.** It used to gather them into squares, and its checksums cost more than its product.
  An entry is only ever broadcast, so a transposed quad needs just two other strides. The fingerprint and the checksums are taken after the product, from
  the same memory. Three traces took 2.4 s, and now 1.5. A term goes through fewer roundings too, so the bound on those is about a third of what it was.
- **A derivative is not audited, and no longer pays as if it were.** Its reviews, fingerprints and witnesses were made and never read.
- **The basis is made in vector lanes,** one column of moments to a lane. No product is fused and each sum keeps its order, so the bits are the
  same on every CPU. The compiler twice made vectors across the rows instead, with gathers; an empty `black_box` in the loop stops it.
- **Above the finest level too, a pair is expanded whole if its details are likely to be wanted.** Expansions took 3% less on medium and 10% less on cities,
  in one run each.
- **Ordering** compares one coordinate where that decides: 0.45 s became 0.23 at 800,000 sites. A packed key for the neighbours' heap left them at 0.2 s.
- The workspace reserves its 128 MiB of addresses at once, and the audit's inner loop has no call. Neither was measured alone.

One cold evaluation with its gradient on one thread, in CPU seconds before and after. Each pair of log-likelihoods agreed to 14 digits, and took the
same number of attempts. Argo took two, and its classes are those of the second.

| Case | Basis | Regressions, bands, audit | Derivatives' traces and bands | The whole process |
|---|---|---|---|---|
| medium@100000 | 0.62, 0.18 | 8.3, 7.9 | 6.1, 4.5 | 22.7, 20.4 |
| cities@100000 | 0.64, 0.38 | 9.9, 9.8 | 7.0, 5.9 | 25.3, 23.5 |
| strong@100000 | 0.51, 0.22 | 14.4, 13.1 | 9.4, 7.0 | 34.7, 31.3 |
| co2_airs@209631 | 4.97, 2.24 | 21.1, 21.4 | 15.9, 12.4 | 60.9, 53.4 |
| drawn-4171-0@50000 | 0.29, 0.20 | 3.9, 3.1 | 2.2, 1.6 | 10.6, 8.6 |
| drawn-4171-1@50000 | 0.21, 0.10 | 8.7, 8.7 | 6.3, 5.0 | 20.2, 18.9 |
| drawn-4171-2@50000 | 0.45, 0.19 | 3.2, 2.6 | 2.3, 1.8 | 9.0, 7.3 |
| drawn-4171-3@50000 | 0.24, 0.07 | 4.0, 3.6 | 3.5, 2.0 | 13.0, 11.0 |
| drawn-4171-4@50000 | 0.16, 0.12 | 3.8, 3.4 | 2.5, 1.8 | 9.9, 8.5 |
| drawn-4171-5@50000 | 0.19, 0.07 | 3.3, 2.1 | 2.0, 1.4 | 9.2, 7.0 |
| drawn-4171-6@50000 | 0.58, 0.19 | 7.6, 5.8 | 6.0, 4.3 | 20.6, 16.0 |
| argo_temp@32436 | | 7.3, 7.3 | 6.2, 5.0 | 24.9, 24.1 |
| no2_europe@24816 | 0.48, 0.12 | 2.3, 2.0 | 1.4, 1.3 | 6.4, 5.5 |
| jason3_wind@18973 | 0.24, 0.08 | 1.0, 0.8 | 0.9, 0.5 | 3.8, 2.8 |
| **Ratio, geometric mean** | **0.41** | **0.87** | **0.74** | **0.85** |

With AVX2 the whole process took 8% and 9% less in two cases, and with the portable kernels 4% less in one. Cities on five nodes took 11% less.

## What failed

- **One expansion for both readers of a smooth quad.** Level 1's regressions and level 2's near pairs want nearly the same quads, at two
  accuracies. I made each once, at the better one, and kept the latest in a table (commit "Level 1's regressions and level 2's near pairs share one
  expansion of each smooth quad"). I expected 8% off an evaluation. The expansions' kernels took 16% less in one comparison, and next to nothing less in another: the finer
  expansion costs 1.6 times as much, a whole pair then needs two, and the table misses the cache. With a switch in one binary the whole took
  1% less on cities and 8% more on medium, and 125 MB more. It was removed.
- **Prefetching the moments** while an expansion is fitted gained nothing.
- **Another size of workspace.** It is emptied 21 times at the finest level of 100,000 sites, and I expected the halos that are made again to matter.
  But 250 MiB was no faster than 96. With 48 MiB an evaluation took 0 to 5% more, and with 24 MiB 11 to 14% more.
- **Making pairs whole from a chance of 0.35,** and not 0.6, was within the noise.

## Not built

By my estimates from the counts above:

- *Two derivatives in one pass* would share the index work and the product `U U'`: 15% of their traces, but the workspace would hold half as much of each.
- *Evicting the least recently used cells,* in place of emptying the workspace, would save 2%. The larger workspace suggests even less.
- *Keeping the predictors through a fit* ([since built](kept-predictors.md)) would save the candidates, about a quarter of the regressions. It is the largest piece left, but the
  predictors must then be in the ledger, or an answer's bits would depend on what a node remembers.
