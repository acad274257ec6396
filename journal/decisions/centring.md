# Taking the sill out before rounding

> Taking the sill out before rounding, for smooth fields, small nuggets and long ranges.

**Problem.** Smooth fields with a small nugget, long ranges and far-off starts missed the tolerance by 2 to 50 times, though their answers were right. No retry helped, so they
went on to the whole factor or to all double. The bound did not say why, so its terms were given names, which the log now shows for every attempt. Four terms led in nearly every case.
All four are errors of `tr F`, and are given here as multiples of the tolerance:

| Case | Regressions' rounding | Their expansions | Coarse rounding | Coarse expansions |
|---|---|---|---|---|
| roads, 138,003 sites, smoothness 2.2, nugget 5e-4, range 0.12 | 2.7 | 2.1 | 1.9 | 1.8 |
| cities, 111,230, smoothness 1.2, nugget 4e-6, range 7 | 20 | 6.5 | 13 | 6.0 |
| sphere, 94,745, smoothness 1.3, nugget 7e-5, range 0.34 | 1.1 | 0.24 | 0.75 | 1.8 |
| CO2 with a zero mean, 60,000, nugget 6e-5, range 24 | 0.84 | 0.03 | 0.78 | 3.2 |

Nuggets are shares of the variance, and ranges of the extent. The four terms have one cause. Each charged 400 to 500 roundoffs *of the variance* for every entry, and divided that by the nugget.
But the entries that a regression leans on are between near sites, where the covariance is the variance to several digits, and that constant cancels in the details.

**Decision.** The *sill* is the field's variance. Generate the covariance less its sill, which is minus the variogram, with an error in proportion to each entry. We call that *centring*. Rotate and expand that. Add the sill, a term of rank one, only at the end
([Lemmas 27 to 29](../../docs/method.md#lemma-27-the-error-of-a-centred-entry)).

| Choice | Why |
|---|---|
| Each pair of cells carries a bound on its rounding, from its measured norm | A far pair is expanded and never rotated, and a near one is small. One count for a whole level charged both as the worst. |
| The regressions get the sill back, in the quads whose variables are not orthogonal to a constant; their traces read copies without it | With the sill in it, the rounding of a trace's own sums was 1% of the old term, and 15% without a nugget. That would have capped the gain. |
| Each variable's *total*, the sum of its weights on the sites, is in double-double | In double they would add about 500 roundoffs of the sill to the coarse matrix. |
| The coarse errors are weighed by the blocks of the inverse | A bound by the inverse's norm alone treated distant cells as if they were neighbours. One task takes 5 Gflop at most, beside the regressions, and only if the norm's bound is large. |
| Every Matérn is centred, whatever its range | One path is tested by every test. At short ranges the bound is about what it was. |

The inverse replaces a stage that measured the coarse matrix against every entry, at 10 ns for each pair of sites.

| The same cases | Regressions' rounding | Their expansions | Coarse rounding | Coarse expansions |
|---|---|---|---|---|
| roads | 0.26 | 1.3 | 0.008 | 0.04 |
| cities | 0.003 | 0.04 | 0.014 | 0.002 |
| sphere | 0.017 | 0.09 | 0.001 | 0.003 |
| CO2 | below 0.001 | below 0.001 | 0.001 | below 0.001 |

## The far field

The next terms to lead were the measured rounding of the check's product, which the log calls `passes` and `slack`. Their only cure had been to measure the quadratic forms again in double-double (the *precise forms*), which takes quadratic time. That rounding is real, and has the same cause.
So the far field now multiplies by the centred covariance too, and adds the sill times each vector's sum.

| Sites are this many ranges across | Case | `passes` and `slack` | Centred |
|---|---|---|---|
| 0.04 | CO2 | 0.13 | 0.002 |
| 0.2 | cities | 3.6 | 0.04 |
| 0.8 | uniform | 0.94 | 0.07 |
| 2 | stations | 0.35 | 0.07 |
| 12 | roads | 0.24 | 0.20 |
| 70 | roads | 0.08 | 0.14 |

Beyond 16 ranges the far field is not centred: distant entries are then near the sill in size, where they were near zero and could be dropped.

## The expansions' own floor

Centring gains little where the field is so smooth that noise still dominates in cells as wide as the range. That is the case of the roads, whose expansions kept 1.3 tolerances. In a sample of its
expansions, the bound was about 400 roundoffs of the sill for arithmetic, 180 for the values, 150 for what is cut off, and 45 for the constant. No one part was worth mending alone, so all four were.

- The arithmetic was counted again. The transform's partial sums are bounded by their 2-norm, and a moment's roundings by its degree. That is about four times less, with no change to the kernels.
- Where ordinary values would be too rough for the regressions, they are taken in double-double, and less is cut off.
- The moments of degree zero stay in double-double from the sites up.

The expansions' term fell to 0.22, and the roads pass at once, with 0.97 tolerances in all. No term there is now much larger than the others.

## Retries

- The product's rounding enters the bound multiplied by `|F|` or by the residual, so a smaller budget does lower it, by a square root. It had been counted as a floor that no budget could lower, and so led straight to all double.
- The product by every entry used to be tried whenever the far field's rounding was large. On the cities it then did worse than the far field. It is now taken only if its own rounding, which the first attempt
  can work out, would pass.
- Without a nugget, the far field's tolerance rests on the norm of the inverse, which the closest pair of sites decides. That norm was guessed from the data's solution, which has one draw for that pair.
  On a sphere with smoothness 0.64 the guess was too small, and the first attempt missed by 9. It now also looks at each site's nearest neighbour.

## What it came to

Core-seconds on one node of a very busy machine, one run each. The later column also has the other changes of the same day. For the two cases without a nugget, the earlier one already has centring, but not the new retries. A time with `>` was cut off.

| Case | Before | After |
|---|---|---|
| roads, 138,003 sites | > 111, after two misses | 25, at once |
| cities, 111,230 | 62, and then all double, which did not fit in memory | 14, at once |
| sphere, 94,745 | > 73, in the second attempt | 22, at once |
| sphere, 50,000, smoothness 0.64, no nugget | 12, in two attempts | 6, at once |
| the same sites, smoothness 1.09 | > 70, in all double | 83, with the product by every entry and the precise forms |
| a whole fit of all CO2 with a zero mean | gave way to the whole factor | 173, in 3 evaluations; 40 s on 8 threads |

Four hard cases agreed with the same sites turned, to 0.02 of their bounds. `tests/search.py` found no answer over its bound in 7,392 problems that asked for this method, of which 2,976 came after the last change. Only 96 were rings of up to 30,000 sites,
and 16 of the 96 were cut off.

**Not solved.**

- **No nugget, with a smoothness above about 1.** The closest pair of sites then has huge weights, and the rounding of distant entries is charged as if it differed between those two sites. For an interpolated block it hardly
  does. Such a case still ends with the product by every entry and the precise forms, which are both quadratic, or with all double. A bound that knows the error to be smooth would cure it.
- **A very smooth field at a short range** gains least. On roads of smoothness 2.3 and range 0.02, a nugget of 1e-4 takes a second pass, and one of 2e-5 a second attempt. They cost 520 and 790 core-microseconds a site, where 120 is usual.
  Exact rotations within each block would lower the largest term. By my count that gains only 1.5 to 3 times, since the other terms are close behind.
- **A nested model with a long second field** passes with a second pass, at four times the plain model's cost. What makes it miss is the probes' term, and not rounding.

## Other ways

These were considered, and not built:

| Other ways | Why not |
|---|---|
| Measuring the traces' error on a sample, as [the form's](sampling.md) is | An upper pair has no cheap exact value. A random walk down to the entries would give one, but it needs all the near pairs below, which a gang does not have on one node. By my count it doubles the time. |
| The upper levels in double-double | Ten times the arithmetic, twice the moments' memory, and more near pairs, for a gain that centring has for nothing. |
| Two computations that round differently, with their difference as the bound | It would turn a proved term into a hypothesis. |

*My mistake:* at short ranges, every attempt ended as damaged. Between cells that are many ranges apart, the centred entry and the sill's part can both be −0. A finished tile keeps
that as +0, so its fingerprint differed. No test had a range short enough, in a coarse matrix large enough.

*Wrong guess:* [rounding.md](rounding.md) rejected centring because it "gains only the ratio of the range to a cell's side". For a smoothness above 1 it gains the square of that.
