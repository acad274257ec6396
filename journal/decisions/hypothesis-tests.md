# Null distributions of likelihood-ratio tests

> Null distributions at isotropy, on edges and without a field, with their measured sizes.

**Problem.** `--test ratio=1` rejected true isotropy in a fifth to a third of datasets at the 5% level. There was one rule for all tests: a
degree of freedom for each tested parameter, and half a degree less if a value was at an end of its domain. The unit test checked that formula,
and nobody had simulated it. R's `anova` counted parameters, and did not ask whether the models were nested.

The rules are now in `optimizer/hypothesis.rs`, and [docs/models.md](../../docs/models.md#tests-and-intervals) lists them for users.

## The cases

For a large dataset the estimate is a normal vector, and the statistic is the difference of its squared distances to two sets: the models of the
hypothesis, and all models. So the distribution follows from the shapes of those sets near the truth.

**Isotropy.** The covariance is smooth in `log(ratio) * (cos 2a, sin 2a)`, for the angle `a`. Isotropy is the origin of that plane, and not an edge,
so there are two degrees of freedom. A fixed angle leaves a half-line, and then the even mixture is right.

**Isotropy on a cone.** A ratio below 1 also shortens the mean range in the plane. A free range undoes that. But if a range is fixed, or a third axis
keeps the long range (`x,y,z`, and the vertical part of a chord), the models form a cone in three dimensions with isotropy at its tip. The statistic is then
`u^2`, for the largest score `u` along a closed convex curve on the unit sphere. For a curve of length `L`, Rice's formula bounds the tail by
`L / 2 pi * exp(-u^2 / 2)`, plus the chance that the score exceeds `u` all the way round. The latter needs a normal vector in the dual cone, which
is a share `(2 pi - L) / 4 pi` of all directions, and at least `u` long inside it. Shifting that cone shows, for a circular one, that this chance is at most
its share times `exp(-u^2 / 2)`. So two degrees of freedom are conservative there. We did not prove the last step for an elliptic cone; the simulation covers it.

**A ratio near 1** is a small circle about the origin. Its tail at 3.84 goes from 15% for a radius of zero to 5% at about one standard error.
Two degrees always bound it, as the distance to the circle is at most that to the true point. We use them within two standard errors.

**A parameter that the hypothesis drives on to a bound.** If the true nugget is zero, a test of the smoothness has a corner in its null set. So has
a test of the angle, if the truth is isotropic. When the estimate under the hypothesis is in that corner and the fit is not, the statistic
is a squared distance in one more dimension, and we count that degree. We had guessed that this effect was too small to matter. With one degree, the test of
the smoothness rejected 6.8% at the 5% level, and 26% at the 20% level.

**Several edges** give a mixture whose weights depend on the information. The even mixture of the two largest degrees bounds it (Kodde and Palm, 1986).

**A field without variance** has no range or smoothness, and the statistic is the supremum of a random field over those (Davies, 1987).

| Option | |
|---|---|
| A parametric bootstrap | Right in every case, but it takes a hundred fits or more, where the test takes a few evaluations |
| Davies' bound | It needs the score along the whole range of the lost parameters, which is dozens of evaluations with two of them |
| The statistic, without a p-value | A second search, for a number that two plain fits give. R's `anova` has both fits, and does this |
| **Refuse before any work, and say what to fix** | With those parameters fixed, zero is a plain edge |

## Intervals

The search for the upper end of the ratio's interval had no direction at the origin, and ended as "not found". A floor for one degree of freedom also
excludes true isotropy in 15% of datasets. Now, if Wald's test in the plane does not reject isotropy, the ratio's interval reaches 1 and the angle has
none. Wald's test is free, where the likelihood ratio would take another search.

## Does the search find the maximum near isotropy?

From its own start it does: `tests/test_hypotheses.py` compares the statistic with SciPy's on the dense likelihood. From `--start ratio=1` it did not.
The angle's derivative vanishes there, so the search stayed, said that it had converged, and gave a statistic of 0 where 6.7 was right. A search now
starts from a ratio of at most 0.99.

**On a cone the maximum can be the tip itself,** where the likelihood has no gradient. Scoring then crossed the tip again and again, and 25 of 800 fits in a cube
and on the globe did not converge. Once a short step has crossed it, the climb now uses a bundle method (`optimizer/tip.rs`): each point nearby gives a quadratic
model, and a step maximizes the least of them. The differences behind the Jacobian also stay on one side of the tip.

| Version | Of the 25, converged | Worst shortfall against the isotropic fit |
|---|---|---|
| the bundle, after a step across the tip has lost | 25 | 0.030 |
| after any step across it, and no secant across it | 25 | 0.21 |
| and a model is doubted in proportion to its squared distance (kept) | 25 | 0.0017 |

The first two stopped early. We think that a jump of the gradient passed for curvature in the first, and that a far model had the right value by chance in the second.
Such fits take 5 to 14 evaluations. All 800 now have a test, which rejects 4.0% in the cube and 5.0% on the globe at the 5% level.

## Measured sizes

`bench/size.py` drew 400 datasets of 400 sites for each case, under its hypothesis. The table has the shares that were rejected at three levels. A share
of 5% has a standard error of 1.1%. Before this change, `isotropy` rejected 26.0% at the 5% level, `isotropy-lines` 27.0% and `angle-of-isotropy` 10.8%,
and the ratio's interval missed isotropy in 16.8%.

| Case | Tests | 1% | 5% | 20% | Missed by the 95% interval |
|---|---|---|---|---|---|
| `isotropy` | 400 | 0.8% | 4.8% | 21.5% | ratio 5.2% |
| `isotropy-reml` | 400 | 1.8% | 5.2% | 23.5% |  |
| `isotropy-lines` | 400 | 2.2% | 6.5% | 23.0% |  |
| `isotropy-angle-fixed` | 400 | 1.2% | 4.5% | 20.2% |  |
| `isotropy-angle-tested` | 400 | 1.0% | 3.2% | 22.0% |  |
| `isotropy-range-fixed` | 400 | 1.8% | 5.8% | 21.8% |  |
| `isotropy-cube` | 386 | 1.3% | 4.4% | 15.3% |  |
| `isotropy-globe` | 389 | 0.8% | 5.1% | 18.3% |  |
| `isotropy-no-nugget` | 400 | 0.8% | 3.8% | 15.8% |  |
| `ratio-0.9` | 400 | 0.2% | 1.0% | 6.8% | ratio 5.2%, angle 2.8% |
| `ratio-0.7` | 400 | 1.0% | 4.8% | 17.2% | ratio 5.2%, angle 5.8% |
| `ratio-0.4` | 400 | 1.2% | 4.5% | 16.2% | ratio 4.5%, angle 5.2% |
| `angle` | 400 | 0.8% | 5.8% | 18.5% |  |
| `angle-of-isotropy` | 400 | 1.2% | 6.2% | 19.2% |  |
| `nugget-0` | 400 | 1.2% | 5.8% | 17.0% |  |
| `nugget-0-smoothness` | 400 | 1.0% | 5.5% | 21.2% |  |
| `nugget` | 400 | 2.0% | 6.8% | 22.0% | nugget 6.8% |
| `smoothness` | 400 | 1.0% | 3.8% | 18.2% |  |
| `smoothness-no-nugget` | 400 | 1.0% | 4.8% | 22.0% |  |
| `range` | 400 | 0.2% | 5.5% | 20.0% | range 5.5% |
| `range-reml` | 400 | 1.5% | 6.8% | 20.5% | range 6.8% |
| `range-variance` | 400 | 1.0% | 5.0% | 21.5% |  |
| `time-range` | 400 | 1.5% | 5.5% | 21.8% | time_range 5.5% |
| `time-range-0` | 400 | 0.8% | 2.2% | 8.8% |  |
| `time-range-infinite` | 400 | 0.2% | 2.0% | 7.5% |  |
| `no-field` | 400 | 0.5% | 2.5% | 11.2% |  |
| `no-second-field` | 400 | 0.0% | 0.0% | 5.2% |  |
| `no-second-field-or-nugget` | 400 | 0.0% | 0.2% | 4.0% |  |
| `range2` | 400 | 0.2% | 1.2% | 14.2% |  |

**A second field is far rarer than the mixture says.** Its variance was estimated as zero in 89% of datasets, where we expected half. We suspected the search,
but SciPy on the dense likelihood gave the same statistics to 0.003, on 30 datasets. A field of long range has few independent parts, and the intercept takes one.
So a test of a zero variance is labelled conservative.

**R's `anova`,** on 400 datasets of 300 sites, at the 5% level: isotropy 4.8%; a covariate of white noise 6.0%, and 7.2% by Wald's test; a linear trend in
`x` and `y` **11.0%**. The square spans only ten ranges, and we take the cause to be the known bias of maximum likelihood in small
samples, where a fitted trend shortens the estimated range.

R now withholds the p-value of such a term. The measure is how many independent observations would estimate the term as well as the fit does, which needs only
the design and the coefficients' covariance. Below 200 there is no p-value, unless the field inflates the term's variance by less than two, or the covariance is fixed.
Of 400 fresh datasets at each range, at the 5% level:

| Range | Median observations | Chi-squared rejects | Given a p-value | Rejected now, of all |
|---|---|---|---|---|
| 0.1 | 40 | 11.3% | 0% | 0% |
| 0.04 | 108 | 7.8% | 3% | 1.0% |
| 0.02 | | 4.5% | 94% | 4.5% |

The 200 comes from the first two rows, where the excess falls about as one over the observations; no case near 200 was simulated. Kenward and Roger's correction
would give a p-value in place of none, but needs the derivatives of the coefficients' covariance, and was not built.

Nothing here was simulated with the multiscale method, known noise or replicates.
