# Fits, tests and intervals on other designs

> Fresh fits against dense ones, and the measured sizes of tests and intervals in small surveys.

The [fixes of the search](../bugs/lesser-peaks.md) were checked on designs that their author had not seen, which are in `bench/inference.py`. The program was mended while the runs went on,
so most of them are of a build between the first fix and the last.

## Peaks

Each fit is held against the truth and its own shuffled rows. Below 2,000 sites it is also held against a dense grid (unless it is `spacetime`) and a dense optimizer from its estimate; below 400, from the truth too.
The designs have seven layouts; weak, strong, nested, anisotropic and `spacetime` fields; trends; any units; ML and REML; known noise; and replicates.

| Seed | Sites | Fits | Converged, and over 0.1 too low | Not converged | Changed by shuffling |
|---|---|---|---|---|---|
| 7001, without replicates | 100 to 280 | 105 | 0 | 0 | 0 |
| 7006 | 100 to 220 | 900 | 2 | 2 | 0 |
| 7007 | 330 to 1,500 | 300 | 0 | 4 | 1 |
| 7009 | 6,100 to 6,600 | 10 | 0 | 0 | 0 |

Of the two that were too low, 7006:466 is mended, and 7006:517 is [mended too](../bugs/narrow-peaks.md). Case 7006:592 [now converges](../bugs/empty-promise.md). The other five that did not converge are REML fits of a strong
trend that is not in the mean. Their likelihood rises towards an endless range, until double precision cannot vouch for it, and [they say so](../bugs/endless-range.md). In 7007:131 only the shuffled rows ended like that, 0.26 lower.

## Tests and intervals

The percentage of true hypotheses that were rejected at the 5% level, and of 95% intervals that missed. A missing end counts as unbounded. There are 100 to 128 sites, and every fit converged.

| Design | Seed | Datasets | Test | Interval |
|---|---|---|---|---|
| `faint` | 7005 | 400 | variance 1.2 | range 0.5 |
| `weak` | 7005 | 400 | variance 1.0 | range 0 |
| `trend` | 7005; 7010 | 400; 313 | variance 0.8; 4.5 | range 1.2; 3.5 |
| `long` | 7005 | 400 | range 5.8 | variance 4.8 |
| `angle` | 7005 | 400 | angle 4.8 | ratio 3.8, angle 4.5 |
| `tiny-nugget` | 7008; 7010 | 400; 400 | nugget 3.2; 2.8 | smoothness 7.8; 5.8, and about 10 [before its fix](../bugs/short-intervals.md) |
| `no-nugget` | 7008 | 400 | nugget 4.0 | nugget 1.5 |
| `smooth` | 7008 | 400 | smoothness 3.2 | smoothness 1.8 |
| `rough` | 7008 | 383 | smoothness 5.0 | nugget 4.4 |
| `pair` | 7008 | 400 | range and smoothness 3.2 | |
| `isotropy`; `isotropy-grid` | 7010; 7008 | 279; 389 | ratio 1.8; 5.9 | |
| `no-field`; `one-field` | 7008 | 400; 381 | variance 1.8; variance2 0 | |
| `time` | 7010 | 298 | time_range 2.7 | time_range 2.7 |

A false smoothness (at 200 sites) and a false nugget were rejected in 100% and 99.7% of 375 datasets each. These runs and dense simulations led to the fixes for [an absorbing mean](../bugs/absorbed-field.md),
[doubtful fields](../bugs/doubtful-fields.md) and [R's inference](../bugs/r-covariance-inference.md). R's rule for tests of the mean was only simulated, in NumPy: in 35 designs of 1,000 datasets it rejected at most 7.6%.

## The search among combinations

No warning excused a fit. Cases 331188277:95 and 918273:527 are right. Seed 60106001 found nothing in 240 cases, which took 40 minutes on a crowded machine. Of cases that ask for a test, seed 60106002 had 120 and seed 60106003 had 400.
Two of those fits [did not converge](../bugs/empty-promise.md), and now do. In two more the check itself was wrong: it took the nugget's floor for a share of one field's variance, and not of the sill.

## The driver

A fit with a test and an interval had the same bits when its driver was killed in the survey, and after 1, 7 and 14 of its 19 evaluations. A fit that the last release had begun ended with the bits of a fresh one.
Under six long surveys a node answered within 15 ms, and served another analyst's fit in 2 s. They stopped within 3 s of being cancelled, but [took too much memory](../bugs/threads-in-huge-pages.md).

## A second attempt to break them

By someone else, at 0140830, where all those fixes were in. Every fit of these designs converged.

| Design | Seed | Sites | Datasets | Test | Interval |
|---|---|---|---|---|---|
| `larger-noise`, with known noise | 7101 | 350 | 300 | range 3.0 | nugget 5.7 |
| `larger-days`, with replicates and a trend | 7101 | 500 | 294 | variance 2.0 | range 2.4 |
| `larger-faint` | 7101 | 350 | 277 | variance 5.4 | |
| `isotropy-faint`, after the fixes below | 7104 | 100 | 97 | ratio 3.1 | |

**An ordinary fit** (`ordinary`, seed 7102: 1,000 sites, an intercept, and a range of a tenth of the region) had the plain p-value in all of 12 datasets. All ends of all four intervals were found,
but for the nugget's lower end in five, where the data allow a nugget of zero.

**R's tests of the mean** were run on 671 flat datasets of 150 or 300 rows: plain, with known noise, with replicates, and with a weak field. Each had five terms, and a likelihood ratio for one. All but one of those tests rejected at most 8.3%,
each of about 168 datasets. The one is [a factor of patches](../bugs/patches-in-a-weak-field.md), which has since been mended. The interval of a covariate of six replicates missed in 12.5%, and no other in more than 10.1%.
That led to [the fix for times and replicates](../bugs/flat-mean.md).

**The search among combinations** had 1,176 cases of seed 60106351 in 21 minutes. One fit [did not converge](../bugs/repeated-step-at-the-tip.md), and now does. After these fixes and [that of narrow peaks](../bugs/narrow-peaks.md),
and with the [stricter check of p-values](second-reading.md), seed 60106560 found nothing in 456 cases.

## After Newton's method and the search along pairs

These ran on the last build of those fixes, but for a trial change to the last step of an interval.

- **Peaks** (seed 8401, 100 to 200 sites): of 997 fits, none converged over 0.1 too low, and shuffling changed none. Four [strong trends](../bugs/endless-range.md) did not converge. An earlier run of 576 found [one lesser peak](../bugs/dip-in-the-smoothness.md).
- **Tests** (seed 8302, 207 to 225 datasets each): `isotropy-faint` rejected 2.9%, `angle` 6.2%, `trend` 1.3% and `tiny-nugget` 1.8%. No interval missed in more than 6.2%. In `trend`, 7% had an end that was not found, where 3% had before.
- **Combinations** (seed 60106904): nothing in 488 cases. Seed 60106902 had two findings in 312, which the program before these fixes shows too. One is [the ratio's bound](../bugs/narrow-peaks.md). In the other the check's own
  optimizer missed a maximum, and it now starts from a grid. The check also asks for the warning of an absorbing mean now.

## Not run

A full hour of the search among combinations from one seed. The designs `plain`, `weak-nugget`, `ratio`, `larger` and `false-isotropy`, beyond a few dozen datasets or at all. The size of any test above 500 sites.
