# A search among combinations of features

## The problem

Six wrong results were found in a2a83ec, though the error bound held on every matrix. They lay before the matrix or after it: a step that
was derived again from new sites, a centre that depended on the order of the rows, a column that hid another. Each feature had tests. The
mistakes needed two or three features together, and an awkward layout or name. One test also averaged over sites, and so hid those that were wrong.

## What we built

[`tests/combinations`](../tests/combinations/README.md) draws a problem and a question. It asks through the shell, Python and R, and holds each answer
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

No run has yet found nothing for a whole hour. Each of these had four cores and a fresh seed.

| Commit | Minutes | Cases | Findings |
|---|---|---|---|
| f3a3726 | 24 | 2,088 | a check that asked more than is promised; see below |
| d6aab38 | 27 | 1,896 | the covariate named `(noise)` in Python's folds, since mended |
| 9fc2209 | 36 | 3,649 | a documented refusal that the search did not know of, and case 977 below |

## Several peaks

In two cases every log-likelihood was right, and yet the order of the rows decided the fit. Both were small and anisotropic, and their likelihoods had several peaks.

- **62876981:437** has 203 rows on tracks. Shuffled rows changed the maximum by 41.
- **306477552:977** has 233 rows at stations in three dimensions. Its peaks are at angles of 32 and 42 degrees, with ratios below 0.005 and a valley 27 deep
  between them. They differ by 2.06, so the test of isotropy gave p = 0.013 or 0.098, with no warning.

A start that ignored the order would only make the choice repeatable. So the warm start now climbs from up to eight more ratios and angles, and keeps the highest peak.
It takes fewer as the sites grow, and none beyond 4,096. That mends the first case, and slows such small fits: in single runs on a busy machine the two cases took 11 and 15 s, where they had taken 3 and 7. With it, `bench/size.py isotropy`
still rejects 4.8% at the 5% level.

**It does not mend the second.** Its peaks are a fraction of a degree wide, and no small set of starts finds them all. A fit now warns if its ratio is below 0.02, and the search
excuses a fit that warns. Other models still climb one peak. The search has not yet had an hour without a finding.

## Our own false alarms

- The gradient is judged in standard errors. Where all sites are far apart the range has next to no information, and an error of 3e-13 in its
  derivative counted as 0.035 standard errors. The program's own bound was honest there. We now cap a standard error at 10,000 times its parameter.
- The reference rounded a centre of exactly half a degree as NumPy does. It now follows the documented rule.
- A test of a range far below the sites' spacing is refused, as documented, so the search no longer asks for one.
- We required the fit to beat the hypothesis to within 0.02. The program warns of a lesser peak from 0.1, and the search now uses that.
- Our first hour was stopped after 2,088 cases with one finding: a variance of zero, at a site without noise, came out as 3e-9 of the field's.
  That was on the route of the whole factor, and within its bound. We had asked for 1e-9, which only the other route promises. Where
  the whole factor may be used, we now ask for 1% or 1e-6 of the field's variance, whichever is more. The bound is checked as before.

## What it cannot see

- A standard error of the draws that is less than about 13% off at a site. The promise is tighter, and `test_draws.py` has to hold it.
- Whether a p-value has the right size. It checks the statistic against the dense likelihood, and the p-value against the documented
  distribution. [hypothesis-tests](hypothesis-tests.md) measures sizes.
- Anything that a warning excuses: a variance more than 1% too large, draws that the program itself rejects, and the peak and p-value
  of a fit that warns. Every warning is printed and counted.
- R's small maps by the multiscale method, since R's `predict` takes no `method`.
- More than 6,500 rows, ill-conditioned matrices, profile intervals, the coefficients' standard errors, rasters and coordinate systems.
