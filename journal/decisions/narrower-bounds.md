# Narrower bounds

> The larger of two margins; an answer moved within its interval; each site's own precision.

**Problem.** On a usual late point the probes' term took 0.3 to 0.5 of the tolerance, the far field 0.1 and the expansions 0.06. With little or no nugget the far field's terms took far more,
or made it a thousand times finer than it had to be. All times below are from one run on an overloaded machine.

## The probes' margin

[One linear bound](peak-margin.md) had to cover a flat spectrum and a hidden spike together. [Lemma 4a](../../docs/method.md#lemma-4a-the-trace-from-the-spread-of-all-products) now takes the larger of two (6af48222).
*Wrong guess* of that entry: that the set is then not convex. It is, once the first bound is used in the second. The same argument bounds `‖F²‖`, which halves the terms of third order.

| Probes | Many like eigenvalues: before, now | One eigenvalue |
|---|---|---|
| 30 | 10.9, 6.8 | 16.9, 16.1 |
| 46 | 4.0, 2.6 | 7.5, 7.3 |
| 62 | 2.5, 1.9 | 4.8, 4.7 |
| 126 | 1.2, 1.1 | 2.1, 2.0 |

A separate tail for the spread would gain under 2%. We estimate that no test of the spectrum could gain over a further quarter.

**The interval is lopsided,** so an answer that would miss is now moved within it, just far enough to pass (8957c1f7). For 30 probes that rescues a term of up to 1.5 to 1.7 times its room.
Such an answer is off on purpose, by up to about 2e-9, where the others are usually within 3e-10. It is rare: none of 78 answers below needed it. A budget counts on half of this gain.

µs a site over twelve points, side by side (`bench/paths.py --sites 65536 --points 12 --start 0.5 --seed 21`):

| | uniform | cities | roads | sphere | raster | swaths | Geometric mean |
|---|---|---|---|---|---|---|---|
| the old margins | 46.8 | 53.2 | 37.3 | 71.1 | 49.3 | 79.9 | 54.4 |
| the new | 42.9 | 53.7 | 35.9 | 69.1 | 43.6 | 79.9 | 52.1 |
| **and the move** | 40.8 | 50.7 | 36.4 | 67.3 | 42.9 | 79.1 | 50.8 |

We had hoped for twice that. On five paths of 24,000 sites the three came to 53.1, 52.1 and 53.7, so no gain could be measured there.

A second pass after 30 probes now takes 62 fresh ones, and so 96 vectors for 160 (999cb628). With 126 its term had been about a tenth of the tolerance. That was not timed.

## With little noise

| Change | By itself |
|---|---|
| **Each site has its own precision** (161e6232, Lemma 35). The closest two had set the rough tolerance for all. | With no nugget, a slab's went from 1.7e-10 to 1.5e-7, which halves its near entries. On swaths it went from 4.6e-12 to 7e-10. A map keeps the old rule, since Lemma 21 charges the spectral norm. |
| **The rough operator's rounding, block by block** (b648e5ee, 39bd2d02). Every entry had been charged that of the worst block. | Measured only with the next row. In cities with a smoothness of 0.9 and no nugget, the term fell from 1.48 tolerances to 0.06, which saves the second attempt. With 1.5 on uniform sites it fell from 0.49 to 0.20. |
| **A table's roundings, term by term** (4378cf1d). Its large terms had been charged the count of its highest degree. | The fine operator's term, with a smoothness over 2: 0.18 to 0.09 at a nugget of 1e-5, and 0.81 to 0.15 at 1e-6. |

*Our mistake:* from b648e5ee to 39bd2d02 the total of the rough operator's rounding was never added up, so that term was zero. No test saw it, and review did. One now does.

**Not solved.** With a smoothness of 2.5, a range of 0.1 and a nugget of 1e-6, 65,536 sites still miss twice, narrowly, and cost over ten times the usual. No term is above 0.3 there.
At 1e-5 the three cases that we looked into pass at once, for two to three times the usual.

## The witness, and Lemma 34

The witness added up its groups in size, which grows as `n` where the error that it covers grows as `√n`. It now takes four times their root sum of squares, if that is less (161e6232).
By that law it gains from about 40,000 sites on, and 4.6 times at 800,000. That was not timed, and the tests that plant faults have too few groups to reach it.

Lemma 34 now charges a derivative's entries at nodes by their own weights (cb49091c), so its measured step is gone.
