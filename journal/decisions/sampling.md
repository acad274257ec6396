# Sampling the rounding of entries

> The rounding of the quadratic form, from a random sample of entries.

**Problem.** The [worst case](rounding.md) of the entries' rounding in `x' Sigma x` charges about 10,000 roundoffs for each site's `x^2`. With a nugget below about 1e-3, or far from the maximum,
that alone was above the tolerance. The only cure was to take the form again in double-double, at 8.5 ns for each pair of sites: 27 core-seconds at 80,000 sites, and 2,700 at 800,000.
The answers were right all along.

**Decision.** Draw entries in proportion to the most that they could add, compare each with its value in double-double, and bound the sum by Bernstein's inequality
([Lemma 24](../../docs/method.md#lemma-24-the-quadratic-forms-rounding-from-a-sample-of-entries)). It draws 10,000 to 4 million entries, by the gain that is needed and not by `n`, and none where the worst case is small.

| Choice | Why |
|---|---|
| The far field draws from its own blocks, while it multiplies | It has the weights and the entries at hand, so nothing is sent but two sums. Drawing pairs of sites would start from a worst case that grows as `n^2`. |
| Every draw stands for one *quantum* of the worst case | Tasks need not agree on anything but that number, which comes with the tolerances. |
| Each side of a pair has its own stream | The draws do not depend on the gang. |
| A block that is due more draws than entries is summed exactly | The quantum comes from a guess, and this limits what a bad guess costs. |
| The estimate is added to the bound, and does not correct the answer | A fault in the sample cannot move the answer. Where roundings truly line up, as at two stations, the precise forms still take over. |
| The product by every entry samples before the total | Had it sampled afterwards, a sample that fell short would have cost a whole attempt. |

Only the first design of each row was built; the alternatives were weighed on paper.

## What it gained

Drawn cases of 80,000 sites (seed 41001), at the model that they were drawn from or at a far-off start. Terms are in tolerances, and times in core-seconds on a very busy machine.
A time with `>` was cut off. The last column was measured as the changes below were added, and some of it includes a better bound on the probes that came meanwhile.

| Case | Worst case | Sampled | Before | After |
|---|---|---|---|---|
| sphere, nugget 2e-5, far off | 2.5 | 0.002 | > 81 | 18 |
| sphere, smoothness 2.4 | 2.9 | 0.006 | > 82 | 31, in two attempts |
| uniform, far off | 20 | 0.008 | 58 | 27, with two levels' traces taken again |
| roads, far off | 1.05 | 0.001 | 48 | 12 |
| raster, far off | 1.5 | 0.005 | > 38 | 10 |
| raster, no nugget, smoothness 1.1 | 3.0 | 0.004 | 59 | 16 |
| cities, no nugget, far off | 1.5 | 0.003 | > 48 | 12 |
| stations, far off | 9.2 | 0.006 | 37 | 36, still with the precise forms |
| cities, no nugget, smoothness 0.8 | 490 | 0.33 | > 53 | > 82 |

From 200,000 to 1.6 million sites the medium case went from 154 to 208 core-microseconds a site, and the cities from 145 to 139, each at the first attempt. All rounding then took 6% and 2% of the tolerance.

## The terms that bound next

- **A mean.** At first only the values' own solution was sampled, and the mean's terms were taken at their worst. With three rough covariates that left 3.7 tolerances of 6.7, because least squares fits
  such covariates badly. A first fit from `v'x` now gives the combination to sample. In a test with one rough covariate, the worst case taken term by term was 168, and the sample gave 0.007.
- **The fine operator's tolerance** had a floor of 5e-15, set where the worst case of rounding took over. It is now 2e-17, which took its term from 0.18 to 0.02.
- **The residual.** The entries' effect on `z` was bounded through the 1-norm of all of `x`. It is now bounded site by site, which was 13 and 33 times less in two cases without a nugget, and much the same with one.
  So smooth fields without noise no longer start with the product by every entry. On scattered sites they may still end there, one attempt later.
- **The regressions' traces** were bounded column by column. Bounding a block's 48 columns together, by the Gram matrices of their weights, gave 3.5 to 10 times less at the finest level where noise dominates, and halved the
  expansions' term. It gains little at the top levels, and nothing without a nugget.

## What review found

The rounding of a site's place in its frame was the same in both operators, so comparing them could not show it. No term covered it, and the worst case had hidden that. The rough operator's frames are now wider in their
last bits. So it is measured like the other sums, under H3, and not proved. Against forms in double-double, on 16,384 sites with smoothness 1.5 and a nugget of 1e-8, the error was at most 0.003 of what is charged on a lattice,
and 0.02 on near duplicates (eight cases).

A new tile changed which subtotal a fault test picks. It showed that a subtotal that added one term twice passed the check, with an error of 35%. Totals now count their steps.

## What is still slow

[Centring](centring.md) has since lowered all three of these, most of all at long ranges.

- **The precise forms are still quadratic.** They are taken where the error is real, and where the measured terms, `delta` and the far field's witness, are too large. `delta` is about 1% of the old worst case, and 5% at long
  ranges. Taking `x'(Sigma x - v)` directly would remove it, but would also remove the only first-order test of a fault in a copy of `x`. The cure is a far field in double-double.
- **Smooth fields with little noise** are next bound by the worst case of the rotations, in the traces. Taking three levels again costs about two attempts.
- **The expansions have a floor,** which is in proportion to the variance. CO2 with a zero mean starts at a variance thousands of times its nugget. There the coarse matrix's expansions take 2.8 tolerances, the regressions' 0.9 and
  the traces 2.2, whatever the budget, and it gives way to the whole factor. The coarse terms use one norm of the inverse, with the probes' margin. Its blocks would give about 20 times less, by my estimate, which is not enough alone.

## Wrong guesses

- I expected the medium case at millions of sites to be bound by the form's rounding. At 1.6 million its worst case was only 0.24 of the tolerance.
- I expected a mean to cost the sample little, since it moves the residual by only a few standard errors. That holds for smooth covariates only.
