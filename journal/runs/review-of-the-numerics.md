# An independent review of the kernels, the narrowed moments and the lasting weights

> No fault was found, and no answer was over its bound. The runs were few, and came before the last changes to the numerics.

It covers [the kernels](../decisions/kernels-in-place.md), [lasting weights](../decisions/lasting-weights.md), [fewer anchors](../decisions/fewer-anchors.md),
[the packed upper levels](../decisions/packed-upper-levels.md), the Matérn's tables, the shared pilot and [the confined search](../decisions/confined-search.md).

## Read

| | Verdict |
|---|---|
| The assembly for AVX2 | It declares every register that it changes, does not claim to keep the flags, writes no memory and needs no alignment. A count of zero skips it, and its callers' counts are multiples of four. |
| The pointer loops of `radial.rs` and `ragged.rs` | No access was found out of bounds. A group of terms spans at most five degrees, which is the number of stages. One stride of a `Strided` is always 1. |
| Lemma 38(a), the new sentence | It holds. The majorant is a series in the sum of the two cells' variables, so the proof bounds each pair of degrees. `cut_side` charges every pair that it drops, and some twice. |
| Lemma 38(e) | It holds. The highest degree that is read is 19, whose share is 5e-5. |
| Rounding a near pair (Lemma 28) | It holds: 256 entries that move by half a step have a norm of eight steps, also when a triangle is mirrored. |
| Lasting weights, the former anchor and the confined search | They choose only the basis and the predictors, which the check does not trust. Experience saved by 2bd36ceb has another hash, and is ignored. |
| The shared pilot | It whitens the same samples by the same code, and sums them in the same order. |

## Run

All runs were on f7d03ac7, which still had [the wider tolerance](../decisions/wide-tolerance.md). The load was two to five times the cores, so they were stopped early.

**The same bits.** Twenty points in all double with gradients, on 120 and 500 sites and with smoothnesses drawn from 0.05 to 5, gave the bits of b7944148. That held for AVX2, AVX-512 and the portable kernels.

**Paths against Fourier.** The problems were the rings of `tests/search.py`, with 31,000 to 55,000 sites in a plane, in a layer, on the sphere or round a pole. They ran on one or three nodes, some with a mean, REML or a log-likelihood near zero.
A path has a first point, a short step, a drift of the nugget, a jump, the way back, and a step of 1e-6.

| Kernels | Layouts | Answers | With kept predictors | Smoothed | Largest share of the bound | Gave way |
|---|---|---|---|---|---|---|
| AVX2 | 12 | 65 | 32 | 9 | 0.07 | 2 |
| AVX-512 | 7 | 40 | 18 | 6 | 0.15 | 0 |

Both points that gave way to the whole factor had no nugget, and followed the jump. Their smoothnesses were 1.2 and 1.1, and their log-likelihoods -75 and -200,000 a site. They were cancelled, and **not run on an older program.**
A layer with 0.004 a site took three attempts at its first point.

## Not checked

- No search ran after the tolerance went back to 5e-9 and the confined search came in. `tests/search.py`, `bench/survey.py` and `bench/paths.py` did not run at all, so it is not shown that no more layouts fall back than before.
- No path returned to a former anchor: after each jump, the way back chose new predictors.
- No term was left out to see a test fail: neither that of `cut_side`, nor any in `taylor`. No fault was planted.
- The 8% more memory on cities was not traced.
- Bits were not compared between gangs, and no gradient or map was held against an exact value.
