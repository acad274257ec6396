# A search among combinations of features

> A search for wrong answers among combinations of features, through the shell, Python and R.

## The problem

Six wrong results were found in a2a83ec, though the error bound held on every matrix. They lay before the matrix or after it: a step that
was derived again from new sites, a centre that depended on the order of the rows, a column that hid another. Each feature had tests. The
mistakes needed two or three features together, and an awkward layout or name. One test also averaged over sites, and so hid those that were wrong.

## What we built

[`tests/combinations`](../../tests/combinations/README.md) draws a problem and a question. It asks through the shell, Python and R, and holds each answer
against a dense solution site by site. It then asks again after changes that must not matter. It was written from the documents, by someone
who did not write the fixes.

| Choice | Why | The alternative |
|---|---|---|
| Draw every case afresh | These mistakes are all or nothing, so there is no score to climb. | `search.py` breeds cases by error over bound, which suits rounding errors. |
| Hold the changed question against the dense solution too | A finding then says which of two answers is wrong, and a mistake that both share is seen. | Comparing two answers alone needs no reference. We do that too, because it is free of the reference's own error. |
| Numbers of at most 36 bits, and units such as 1000 or 5 / 2^20 | A change of units is then exact, and the two answers must agree within their own bounds. | Arbitrary units would need a tolerance that depends on the matrix's condition. |
| A spline of the exact correlation | Draws were exact up to 2,000 sites, so only larger problems show their bias. The spline was within 2e-15 at five smoothnesses from 0.3 to 10. | The exact function is kept for the gradient's differences, on at most 250 rows. |
| A chi-squared test of each site, difference of neighbours and region, at 1e-13 | An hour makes under 1e7 such tests, so a false alarm has a chance under 1e-6. | A mean over sites has more power against a bias that all share, and none against a few bad sites. |

## What it finds in a2a83ec

No case is planted. Of 240 cases from seed 2, which took three minutes on five cores, 51 were wrong. On the mended program none was.
We sorted the findings by symptom and features, and a case may have several.

| Known mistake | Cases | An example |
|---|---|---|
| a new site sends others to the wrong replicate | 8 | 2:92, a mean off by 0.55 under a bound of 1e-12 |
| the centre depends on the rows | 7 | 2:186, a log-likelihood off by 1.5 on a global grid |
| `--time` hides a column `time` | 5 | 2:121, a log-likelihood off by 4,300 |
| the test of isotropy has the wrong distribution | 3 | 2:107 |
| draws are biased | 5 | 2:52, a site on survey lines with 11 times the right variance |

Map variances that were too large need more rows than most cases have. One case in 614 from another seed showed them.

It also showed eight mistakes beyond those six. All are mended, each with a test.

- R merged replicates whose labels differ only in the 16th digit.
- A fold that held out a whole replicate was refused.
- Python's `load` turned a factor with numbered levels into a number.
- A validation of `x,y,z` data had two columns `z`, on which Python's `scores()` failed.
- A loaded fit in Python had lost its rows' index, so after a dropped row the groups of a validation were shifted.
- Python refused a covariate named `(noise)` in a model with known noise.
- In a model without, Python's folds added that covariate to the variances. This took several thousand cases to find.
- A test's search under its hypothesis could stop on the bound for the range without a word. The statistic was 19.5, where a shorter range
  gave 7.6. There is now a warning; the bound itself stays.

## The long runs

Each of these had three or four cores and a fresh seed.

| Commit | Minutes | Cases | Findings |
|---|---|---|---|
| f3a3726 | 24 | 2,088 | a check that asked more than is promised; see below |
| d6aab38 | 27 | 1,896 | the covariate named `(noise)` in Python's folds, since mended |
| 9fc2209 | 36 | 3,649 | a documented refusal that the search did not know of, and case 977 below |
| 04f2766 | 61 | 4,767 | none, by the checks as they were before [the review](#a-review-of-those-changes) |
| 92482e3 | 15 | 324, on one core | none, by the stricter checks |

## A site that was listed twice

Case 766297801:2392 failed on 62a2222, and with the same numbers on 04f2766. Two of its new sites were one place, so their draws should be equal.
Their difference had a variance of 2.7e-6, where each had 6.5. The simulation was right: it draws a place once. But targets are halved into groups by count,
and each group has its own regression. The two copies' variances were too large by 6.8e-8 and 2.7e-6, and a draw carries that excess.

With draws, every copy of a new site now takes the row of the first. The search is unchanged.

**That mends exact copies only.** Two sites that are very close, or at one place with different covariates, can still fall into two groups. With excesses `a` and `b`,
the variance of their difference is then too large by up to `(sqrt(a) + sqrt(b))^2`. No warning says so, and [the guide](../../docs/maps.md#draws-and-regions) now does.
A cure would blend the regressions across the groups' borders, and is not built.

## Several peaks

In two cases every log-likelihood was right, and yet the order of the rows decided the fit. Both were small and anisotropic, and their likelihoods had several peaks.

- **62876981:437** has 203 rows on tracks. Shuffled rows changed the maximum by 41.
- **306477552:977** has 233 rows at stations in three dimensions. Its peaks are at angles of 32 and 42 degrees, with ratios below 0.005 and a valley 27 deep
  between them. They differ by 2.06, so the test of isotropy gave p = 0.013 or 0.098, with no warning.

A start that ignored the order would only make the choice repeatable. So the warm start now climbs from up to eight more ratios and angles, and keeps the highest peak.
It takes fewer as the sites grow, and none beyond 4,096. That mends the first case, and slows such small fits: in single runs on a busy machine the two cases took 11 and 15 s, where they had taken 3 and 7. With it, `bench/size.py isotropy`
still rejects 4.8% at the 5% level.

**It does not mend the second.** Its peaks are a fraction of a degree wide, and no small set of starts finds them all. A fit now warns if its ratio is below 0.02, and the search
does not compare the maxima of fits that give that warning. Other models still climb one peak.

## Two findings on 62a2222

Both were the program's, and 04f2766 has them too. No check was changed.

- **766297801:1514** asked for a map of 300 sites by the multiscale method. That gave way to the whole factor, which predicted by its own sweeps, whose variances err either way.
  Of the 300, 135 were too small, by up to 7e-12 where the least variance was 4e-6. That is within their bound, but the multiscale method promises that none is too small.
  Such an evaluation now keeps the map's regressions. It sweeps only in all double, so that double-double, which has no maps, stays within reach.
- **766297801:2051** has sites on lines. The least range that a fit tries is a tenth of the median spacing, and that median came from 101 rows, chosen by their place in the file.
  In one order the search under the hypothesis stopped on that bound, with a warning and a statistic of 0.69. In another the bound was lower, and the statistic was 0.33.
  The sample is now 127 sites at evenly spaced ranks of their coordinates. A hash of the coordinates would be quicker, but would depend on the units.
  The bound itself stays, and so does its warning.

## An open finding on c188dbd

The search on 62a2222 ran for 53 minutes, and found five wrong cases in 4,320. Three are described above. The other two, 766297801:2843 and 3053, pass since the spacing no longer depends on the order of the rows.

A new search on c188dbd then found **331188277:95, which is not mended.** It tests isotropy in a nested, anisotropic model of 202 rows at stations. With shuffled rows and other units,
the statistic changes by 109, and there is no warning. f32db99 does the same. We suspect another case of [several peaks](#several-peaks), but have not shown it.

    cd tests && python -m combinations --seed 331188277 --case 95

## Our own false alarms

- The gradient is judged in standard errors. Where all sites are far apart the range has next to no information, and an error of 3e-13 in its
  derivative counted as 0.035 standard errors. The program's own bound was honest there. We now cap a standard error at 10,000 times its parameter.
- The reference rounded a centre of exactly half a degree as NumPy does. It now follows the documented rule.
- A test of a range far below the sites' spacing is refused, as documented, so the search no longer asks for one.
- We required the fit to beat the hypothesis to within 0.02. For a while it allowed 0.1. It is 0.02 again, now that [a fit goes on from a hypothesis that beats it](../bugs/lesser-peaks.md).
- Our first hour was stopped after 2,088 cases with one finding: a variance of zero, at a site without noise, came out as 3e-9 of the field's.
  That was on the route of the whole factor, and within its bound. We had asked for 1e-9, which only the other route promises. Where
  the whole factor may be used, we now ask for 1% or 1e-6 of the field's variance, whichever is more. The bound is checked as before.

## A review of those changes

Someone who wrote neither the search nor the fixes went through every check that had been loosened. The question for each was whether a wrong answer could now pass.

| Loosening | Verdict | The check now |
|---|---|---|
| Any warning excused a fit's peak, its p-value and the comparison with other wordings | **Too wide.** That was 38% of the tests' answers, mostly for a nugget at zero, which casts no doubt on any of those. | A warning excuses only its subject. A bound excuses the step across that bound. The two warnings of other peaks excuse the comparison of maxima. The p-value is always checked. |
| The whole factor's variances are held to 1e-6 of the field's | True of that route, but **it was also applied to the multiscale method**, which promises more. | When the multiscale method is asked for, small maps and folds must never be too small, and have the floor of 1e-9. So must leave-one-out. |
| A warning of large variances excused every site | **Too wide.** The warning states a count and two sizes. | The errors are held to all three. |
| A range below the sites' spacing was never tested | **It dropped questions that have answers.** The program refuses only some of them. | They are asked, and only that refusal is allowed, for such a range. |
| A conservative p-value could have a degree of freedom for every free parameter | **Wider than the documents.** | One more for a free angle, and for each parameter that ends on a bound. |
| A standard error is capped at 10,000 times its parameter | Sound. An error that this hides changes the log-likelihood by under 1e-6 when the parameter doubles. | unchanged |
| The hypothesis may beat the fit by 0.1 | Sound. The statistic is then 0, and beyond 0.1 the program must give that very warning. | unchanged |
| Joint draws far from replicated data may be refused | Sound: a documented refusal with a remedy, allowed for those features only. | unchanged |

The review found one more gap. The peak was checked by steps of 3% in each parameter, which test nothing at a nugget of zero. The nugget is now also raised by 1e-4 of the variance.
On 04f2766 the stricter checks found nothing in 250 tests and 167 maps and validations. None of those maps warned of large variances, so that check has not met a real warning here.

## What it cannot see

- A standard error of the draws that is less than about 13% off at a site. The promise is tighter, and `test_draws.py` has to hold it.
- Whether a p-value has the right size. It checks the statistic against the dense likelihood, and the p-value against the documented
  distribution. [hypothesis-tests](hypothesis-tests.md) measures sizes.
- What a warning excuses: draws that the program itself rejects, the peak of a fit that has not converged, and a test that it could not
  carry out. Every warning is printed and counted.
- A lesser peak that every wording of the question finds.
- R's small maps by the multiscale method, since R's `predict` takes no `method`.
- More than 6,500 rows, ill-conditioned matrices, profile intervals, the coefficients' standard errors, rasters and coordinate systems.

## A later run

At b252d528, in a `quick` build, seed 564190658 gave 25 cases and 25 archives in 11 minutes. None was wrong.
