# Trimming the pairs once more

> What a gang makes of the pairs, by kind; a few small gains; and why a third was not to be had.

**Problem.** The pairs and regressions are over half of a gang's tasks at a later point, and three quarters at a first one. The aim was a third less.
**It was missed by far: a later point's first phase takes about 3% less, and a first point's about 7%.** The covariances are computed as before, but their error bounds are added up in another order.

All figures are of the modelled gang, with 204,800 sites on ten nodes, on a Zen 5 with one or two runnable threads for each core. Two programs shared one core, which slows both alike. Two that repeat one phase in step then agree to about 1%. Over whole points they drift apart, and agree only to about 5%.

## What a gang makes

These are counts for each 64 sites, at the third point. *Border* is a pair that another node has made too, and *again* one that the same node has.

| | `medium` | `cities` | the sphere | `strong` |
|---|---|---|---|---|
| finest pairs of unmixed cells: new, border, again | 359, 233, 221 | none | 10 in all | none |
| finest pairs of mixed blocks, each worth sixteen | none | 26, 19, 12 | 22, 14, 18 | 33, 27, 28 |
| near pairs of level 1: new, border | 23, 12 | 25, 12 | 22, 12 | 28, 23 |
| series: new, border | 109, 50 | 129, 40 | 120, 52 | 181, 92 |
| share of the series with one row of quads | 85% | 37% | 90% | 76% |

So a third of the pairs are made for a border, and a quarter of the entries a second time. Neither is cheap to avoid: see [what lost before](first-phase.md#what-lost).

*Wrong guess:* that the kernels wait for memory. In a point they take 1.3 to 1.9 times as long as alone, but fetching their operands ahead gained nothing (below).
The core ran about five empty instructions a cycle, of the eight that it can, so we take it that another thread shares it, and that the count of instructions is what matters. We had no counters to confirm that.
Alone, the rotations and mixings reach 75 to 90% of the peak.

## What each change gained

| | By itself |
|---|---|
| **A search guesses a pair's first row apart from the rest.** Three quarters of the far pairs with any details are read only for the later cell's smooth variables, but a search made all sixteen quads. | A first point of `medium`: series 20% less, rotations 16%, and the phase 8% with the next three rows. Nothing where blocks are mixed. |
| **Four rows of a band together,** so that the moments and rotations under a column are fetched once | bands 3 to 7% less on the sphere, and the phase 1 to 2% |
| **A series sums twenty terms at once,** and sets its factors up by vectors. Its two cells are cut together. | one row of quads: 400 to 370 ns alone, and 5% in a point; 2% with AVX2 |
| **A mixing clears no scratch,** and with AVX-512 rotates only the eight rows that it reads | smooth quads: 1,920 to 1,690 ns alone; 3% with AVX2 |
| **Each upper level's pairs are freed after its last task.** A node held them until the top levels were done. | The store's peak at a first point: 218 to 167 MB a node on `cities`, and 158 to 134 on `medium`. The process's: 344 to 315. No time that could be measured here, but a fresh page costs real machines 2 s a GB. |
| **A mixing makes only the rows of quads that are read.** In a third of its tiles those are the smooth ones. | That kernel and its review 6 to 10% less, or 0.6% of the phase, which is within the noise of the whole |

## All together

The first phase's time over that of 252daf64, in three runs, without the last row above. Only `medium` and `cities` with AVX-512 were used in tuning. Every answer had the same digits.

| | First point | Second | Third |
|---|---|---|---|
| rings | 0.93, 0.92, 0.87 | 0.95, 0.92, 0.93 | 0.94, 1.00, 0.91 |
| the sphere | 0.98, 0.94, 0.93 | 0.95, 0.93, 0.96 | 0.96, 1.02, 0.98 |
| `strong` | 0.91, 0.92, 0.93 | 1.00, 0.93, 0.96 | 0.94, 1.02, 1.01 |
| `cities`, with AVX2 | 0.96, 0.97, 0.93 | 0.98, 1.02, 0.94 | 0.96, 0.99, 1.04 |

On one node, four points of 80,000 sites on roads and in clumps took 0.95 to 1.00, once each. The clumps' later answers moved by up to 2e-10 of themselves, under bounds of over 2e-9. A first attempt at 30,000 sites in a cube took 0.86 on three nodes.
Gradients were not timed, and nothing was timed on separate machines.

## What lost

| Built | |
|---|---|
| Fetching two blocks' rotations while their entries are generated; fetching the boxes and the heads of the moments of a tile | 0.997 to 1.002 of the phase |
| No moments above degree 16 (577a2929) | A first point 0.98 to 1.00, and its upper levels' bytes a seventh less. But later points took 1.02 on `cities` and 1.05 in clumps, where more pairs of unequal cells are near. |
| Order 22 with the moments of order 20, now on a gang (b40b1d8d) | Bands 5 to 12% less, and the regressions' own pairs as much more: the phase took 0.98 to 1.01 on six layouts |
| Testing a block's basis once, and comparing its hash in later tasks | 0.2%: either waits for the same memory |
| Sixteen rows of a band together | as four |
| Guessing the first row of mixed blocks apart | 1.03 at a first point of the sphere: the first row takes the entries and most of the mixing |
| Making the first row of every pair that a search's bands hand up | no gain, for more memory |
| Foreseeing a half or a fifth of the kept predictors that a block does not start with | 0.96 to 1.08, on separate cores |
| A smaller window at a first point | 16 to 25 MB less a node, for 15% more time, on separate cores |
| Four smooth quads projected at once | 30 ns each for 36, and nothing with AVX2 |
| Fused multiply-adds in a mixing's review, in one pass with its fingerprint | Nothing. It reads 64 kB, which is more than the first cache. |
| Twelve terms at once for two rows of a series | slower than eight |

| Only counted | |
|---|---|
| Early patches on a gang | 3% at most. They cannot be lent, and on real machines the last node ends with work that cannot be lent already. |
| Expanding only the mixed rows of a level's mixed blocks, where no others are read | 1.6% on `cities`. The error of the mixing goes by the norm of all rows, so a slot would need a third note. |
| Sending the smooth quads of the border's near pairs of level 1 | 1 to 3.5%, before their listing and the wait |
| Eight series in the lanes of a vector | Their coefficients and moments would not fit in the first cache. |
| One preparation for a series and its witness, or both in one loop | A flipped bit in what they share would pass. |
