# What a bound is held against, and a search for where it fails

> References to 30 digits and by Fourier transform, and a search for the largest error over bound.

**Problem.** Commit fd1a3f4 gave answers 1.1e-8 to 3.9e-8 from the exact value, under bounds of about 4e-9, and thousands of random cases had not shown it.
The tests compared with SciPy, which is about as far off on two of those three cases. They asserted 1e-8 and only printed error over bound. And random cases seldom line their roundings up.

## The yardstick

1. *Long double in NumPy*, which the tests used to explain a disagreement. It gains only three digits, and was used only up to 1,100 sites.
2. *mpmath.* It serves to check the yardstick on 19 sites, and is too slow for a search.
3. **Double-double in C** (`tests/exact`), with its own Matérn function from the differential equation. It gives the log-likelihood, coefficients, REML and kriging,
   and agrees with mpmath to 1e-18. Rows at one site have a closed form, so repeated stations cost nothing. Chosen.

For large datasets, `tests/exact/fourier.py` puts the sites on rings round one axis, where a Fourier transform leaves one small matrix for each frequency. It is in long double, and 200,000 sites took
5 core-seconds. There fd1a3f4 was off by 2.1e-12 under a bound of 2.1e-9. On a lon/lat grid the sites are exactly where the reference has them. In the plane they are rounded,
and the effect of that is estimated, not bounded.

## The search

`tests/search.py` breeds problems for the largest error over bound. It keeps the best three of each niche (layout, method, question, size of the bound), so that one kind cannot crowd out the rest.
Single runs on fd1a3f4, from random problems, with seed 1 (the first before rings were among the layouts):

| Search | Problems | Over their bound | Worst, in bounds | Off by more than 1e-8 |
|---|---|---|---|---|
| everything, 5 minutes on 4 cores | 5,760 | 349, the first after 16 s | 4.9 | 0 |
| repeated stations, 6 minutes on 2 cores | 8,064 | 1,513 | 8.2 | 172; one by 2.6e-8 |

The first run also found failures on blobs, lattices and lines, and with REML. It scores error over bound, so it does not seek errors above 1e-8 for their own sake.

## What surprised me

- **The search found a fault in the reference first.** On rings it reached 2.6 million times the bound of a kriged mean. The dense solution sided with Cholla. I had taken
  distances from radii and heights in long double, and at smoothness 0.1 a new site almost on an old one needs their distance to full relative accuracy. Differences are now taken in degrees.
- **Then Cholla overtook the reference.** Once it had a last attempt in double-double, it answered matrices with a nugget near 1e-11 of the variance, on which long double was off by as much as 6e-4.
  The dense solution sided with Cholla on all seven that I rechecked. It now decides every dispute up to 10,000 rows. Above that, the Fourier reference adds an estimate of its own
  rounding to the log-likelihood's bound; it has none for kriging.
- **A ratio near 1 is not an alarm.** With the worst-case bound on rounding, the search climbed to 0.999 by the whole factor in three niches and did not pass 1. I infer that an inequality is attained there, and did not trace which.
- **Tests of the multiscale method often tested the other one.** Once they asserted which method had answered, it turned out to have given way on 15 of the 25 models with a mean, which had under 700 sites.
  That test now goes up to 1,500 sites, where it answered 16. It also gave way at 65 and 129 sites.
- Left alone, a search for the multiscale method drifts to problems on which it gives way, because the whole factor's bound is tighter. With `--only` it now breeds only from that method's answers.
