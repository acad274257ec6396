# Is the 1e-8 promise kept?

> Thousands of cases against SciPy.

`tests/test_accuracy.py` sends seeded cases of 1 to 1,100 sites through a three-node cluster, with tiles of 32 to 100,
and compares with SciPy. *Varied* cases cover what users do. *Hostile* ones have smoothness 0.05 to 10, sites 1e-13
apart, values scaled by 1e30 and log-likelihoods down to 1e-4. A refusal counts as a fault unless two orderings of the
reference differ by more than 1e-11. A long-double reference, with its own Bessel function, says whose error a
disagreement is; it never changes a verdict.

## What it found

1. **Wrong answers on the sphere, by up to 8.4e-7** with a bound of 1.3e-10 (hostile 2/118, 2/215, 2/910). Rounding a
   point in space moves it a nanometre, which matters between near-duplicates, and the check shares the error. I had
   noted this and judged it harmless. Points on the sphere are now double-double. The reference had the same fault
   (off by 6e-7), and now uses the haversine formula.
2. **A wrong answer on a grid:** 1.4e-8 from SciPy with a bound of 4.0e-9 (varied 2/1026). Cholla was off by 6.4e-9 and
   SciPy by 7.2e-9 the other way. On a lattice equal distances round alike, so the check's allowance for the rounding of
   the entries, a multiple of `|inv(Sigma) v|^2`, was too small. Seed 2, on the executor without HTTP:

   | Multiple | 3,000 varied: wrong | refused | refused without cause | 1,500 hostile: refused | without cause |
   |---|---|---|---|---|---|
   | 8 | 1 | 120 | 0 | 283 | 6 |
   | 16 | 0 | 133 | 0 | 296 | 8 |
   | 24 | 0 | 147 | 1 | 304 | 10 |
   | 32 | 0 | 154 | 1 | 306 | 10 |

   The check then used `8 + 4 sqrt(n)`, because patterned data can line the roundings up. That refused a case of the default
   run without cause, so it now uses `16 + 4 sqrt(m - 1)`, where a distance recurs `m` times (`check.md`).
3. **A repeated site with no nugget** got `inaccurate` and no row in three of four cases, because the pivot rounded to
   a positive number. A pivot below 1e-14 now fails.
4. In the reference, one threaded LAPACK `dpotrf` of 30,000 rows reported a failed pivot at a nugget of 5%. The same
   matrix factors in panels of 2,048 and then agrees with Cholla. I did not find the cause.

## Results with `8 + 4 sqrt(n)` and 63 probes

`pytest tests/test_accuracy.py -s --cases 1100 --case-seed 2`, and `--hostile 1000 --case-seed 587853776`, on the Xeon:

| | wrong | worst error | true error / bound | refused | without cause | double / single / half / skipped |
|---|---|---|---|---|---|---|
| 1,100 varied | 0 | 5.3e-10 | 0.10 | 75 | **1** | 30 / 24 / 12 / 34 |
| 1,000 hostile | 0 | 2.9e-9 | 0.99 | 206 | **11** | 21 / 23 / 12 / 45 |

The ratio is against long double, on the 1% of cases that looked worst against SciPy.

**Both long runs fail, on those twelve refusals.** Eight have a log-likelihood below 0.4 in size. In all twelve the two
orderings agree, by luck or because they share their entries, while being 1.3e-11 to 5.6e-7 from the long-double value.
For nine of them SciPy was within 1e-9, so an answer was possible. The test's rule was left as it is.

The first 30,000 rows of the real sets (`--data FOLDER`; mean removed, smoothness 0.7, nugget 5%) each took one attempt.
Errors: Argo 1.8e-11, CO2 4.7e-11, NO2 5.0e-11, with 96 to 98% of updates skipped. The factor's checksum is the same on
1, 4 and 7 nodes, in mixed and in double.

## Results at commit ef4fe11

The default run (200 varied and 40 hostile cases) passes. Fresh seeds, `--cases 1000 --case-seed 2874627139` and
`--hostile 1000 --case-seed 4234755921`:

| | wrong | worst error | true error / bound | refused | without cause | more than one attempt |
|---|---|---|---|---|---|---|
| 1,000 varied | 0 | 3.2e-9 | 0.37 | 54 | **1** | 99 |
| 1,000 hostile | 0 | 1.4e-9 | 1.0 | 189 | **8** | 70 |

These long runs still fail, on refusals alone: three log-likelihoods within 0.2 of zero, and six ill-conditioned matrices with
repeated or nearly repeated sites. A tighter allowance gave a wrong answer, so refusing is the side that we err on. The real sets took
one attempt each, with errors of 2.0e-11 (Argo), 1.9e-11 (CO2; both at 35ea12a) and 4.3e-11 (NO2).

## The multiscale method

`pytest tests/test_accuracy.py -s -k multiscale_method --large-every 7`, so that one case in seven has 1,500 to 8,000 sites. Seeds 11 and 12
ran at 1d0108b, and 21 and 22 at dda2b25. The errors are over all answers, whichever method gave them.

| | wrong | worst error | true error / bound | by this method | by the whole factor | refused | without cause |
|---|---|---|---|---|---|---|---|
| 360 varied, seeds 11 and 12 | 0 | 5.2e-10 | 0.17 | 228 | 110 | 22 | 0 |
| 360 hostile, seeds 11 and 12 | 0 | 5.2e-10 | 0.37 | 235 | 53 | 72 | **3** |
| 360 varied, seeds 21 and 22 | 0 | 4.1e-9 | 0.17 | 197 | 143 | 20 | 0 |
| 300 hostile, seeds 21 and 22 | 0 | 4.2e-10 | 0.78 | 198 | 56 | 46 | 0 |

Only all double ever refuses, and those three are of the kinds above: two log-likelihoods below 5e-4, and one pair of near-duplicates.
The method gives way often here, but most of these cases are far smaller than any that it is chosen for.

## Results at commit 02eb31a

By [the auditor](audits.md#the-runs): `pytest tests/test_accuracy.py -s --cases 1000 --hostile 1000 --case-seed fresh`. Every run is listed.

| 1,000 cases | seed | method asked | wrong | worst error | true error / bound | refused | without cause | answered by multiscale |
|---|---|---|---|---|---|---|---|---|
| hostile | 2449188154 | cholesky | 0 | 6.5e-10 | 0.9996 | 222 | **11** | |
| hostile | 2051206681 | multiscale | 0 | 7.7e-9 | 0.96 | 202 | **5** | 624 |
| varied | 28015329 | cholesky | 0 | 8.2e-10 | 0.17 | 47 | 0 | |
| varied | 2814077580 | multiscale | 0 | 2.8e-9 | 0.48 | 45 | 0 | 522 |
| varied | 2224787264 | multiscale | 0 | 1.3e-9 | 0.19 | 47 | **1** | 563 |

So 21.2% of hostile cases and 4.6% of varied ones were refused. **Three of the five runs fail, on those 17 refusals.** In six of them
SciPy is itself more than 1e-8 from long double, though its two orderings agree. In the other eleven it is within 1e-8, and in eight of
those within 1e-9, so an answer was possible.

The error of 7.7e-9 (hostile 2051206681/223) is SciPy's: it is 7.8e-9 from long double, and Cholla 1.1e-10, under a bound of 4.0e-9.
The five ratios above 0.98 all have log-likelihoods below -1e10 and bounds below 1e-10. The ratio is against long double, on the 1% of cases that
looked worst; one multiscale case in 25 has 1,500 to 8,000 sites, and is held against SciPy alone.

## Results at commit b80abcd

By the auditor again, with the same command and rule, after the multiscale check gained its second witness. Every run is listed.

| 1,000 cases | seed | method asked | wrong | worst error | true error / bound | refused | without cause | answered by multiscale |
|---|---|---|---|---|---|---|---|---|
| hostile | 4130242804 | cholesky | 0 | 1.4e-9 | 0.998 | 198 | **8** | |
| hostile | 2763561141 | multiscale | 0 | 1.1e-9 | 0.75 | 200 | **4** | 640 |
| varied | 1741436809 | cholesky | 0 | 1.2e-9 | 0.30 | 58 | 0 | |
| varied | 659277282 | multiscale | 0 | 1.5e-9 | 0.19 | 59 | 0 | 547 |

So 19.9% of hostile cases and 5.9% of varied ones were refused. **Both hostile runs fail, on those 12 refusals:** three log-likelihoods within 0.002 of zero,
and nine ill-conditioned matrices. In four, SciPy is itself more than 1e-8 from long double. In six it is within 2e-9, so an answer was possible.
Two are too large for long double.

The first run printed its ratio as "1", so its cases were sent once more to read the digits; the same number were refused. The three ratios above 0.99 again have
log-likelihoods below -1e10 and bounds below 1e-10.

### Why those twelve are refused

Both hostile seeds were run again, and gave the same twelve. Each was then factored by SciPy in 20 random orders, and in long double from
SciPy's own entries. That parts SciPy's error into what the rounding of its *entries* did and what its *factor* did. All figures are relative.

| Case | Two orders | Worst of 20 | SciPy's error | Entries | Factor | Cholla's bound |
|---|---|---|---|---|---|---|
| 4130242804/319, duplicates | 1.0e-14 | 1.6e-14 | **2.2e-8** | 2.3e-8 | 4.5e-8 | 1.1e-6 |
| /320, near duplicates, no nugget | 6.8e-13 | 6.8e-13 | **2.0e-3** | 2.0e-3 | 3.3e-13 | a pivot fails |
| /473, near duplicates | 1.9e-12 | 5.2e-8 | **1.0e-6** | 1.0e-6 | 4.6e-13 | 2.1e-6 |
| /778, duplicates and a spike | 3.3e-16 | 3.4e-8 | **4.2e-8** | 2.8e-8 | 7.0e-8 | 3.1e-6 |
| /462, duplicates | 7.6e-12 | 7.6e-12 | 1.1e-10 | 5.4e-11 | 5.2e-11 | 5.3e-9 |
| /701, no nugget | 8.8e-13 | 8.3e-9 | 1.8e-9 | 5.0e-10 | 1.3e-9 | 2.1e-8 |
| /785, log-likelihood -2e-3 | 0 | 2.4e-9 | 1.0e-9 | 3.0e-10 | 1.3e-9 | 8e-9 |
| /928, -3e-4 | 0 | 6.6e-10 | 1.7e-10 | 3.9e-11 | 2.1e-10 | 5e-9 |
| 2763561141/407, -1e-4 | 0 | 1.1e-9 | 5.8e-10 | 1.3e-11 | 5.7e-10 | 1.4e-8 |
| /512, duplicates | 8.4e-15 | 1.3e-14 | 3.7e-10 | 1.4e-10 | 2.3e-10 | 1.5e-8 |
| /274, duplicates | 5.4e-12 | 4.9e-11 | 1.3e-10 | 8.6e-11 | 4.4e-11 | 9.8e-9 |
| /299, duplicates, 5,605 sites | 7.6e-12 | 6.0e-11 | not computed | | | 1.2e-8 |

**In every case the rule's own premise holds, that double precision is unsure to 1e-11, but its two orders miss that.**

- In eight, some of the 20 orders differ by more than 1e-11. The two agreed by chance, which is easy near zero: the log-likelihood is then a difference of
  numbers near 1,000, so two results are either equal or about 1e-10 apart.
- In the other four no order differs, and yet SciPy is 1.1e-10 to 2e-3 off. All have repeated or nearly repeated sites. Every order shares the entries, and a
  pair of twins meets the same roundings whichever comes first.

**No program can pass the first run with right answers.** In its four bold cases SciPy is more than 2e-8 from the truth, so no number is within 1e-8 of both.
The test takes a refusal there for a fault, and would take the true value for a wrong answer.

The other eight could probably be answered. Their bounds miss the 5e-9 that is allowed by at most 4.2 times, and are 8 to 75 times SciPy's error where that is known. Shaving the allowance for
rounding would be fitting a model to these cases, and a smaller one has already given a wrong answer. Compensated sums would remove only a part of the
allowance near zero. The sound cure is a last attempt with entries and residuals in double-double, which is a second Matérn generator. Nothing was changed,
in the check or in the test.

## Results at commit 45aa4ee

By the auditor, with the same command and rule. Every run is listed, and each was made once.

| 1,000 cases | seed | method asked | wrong | worst error | true error / bound | refused | without cause | answered by multiscale |
|---|---|---|---|---|---|---|---|---|
| hostile | 1085508255 | cholesky | 0 | 1.5e-9 | 0.997 | 201 | **3** | |
| hostile | 1789921844 | multiscale | 0 | 5.8e-9 | 0.61 (printed: 1.2) | 204 | **8** | 626 |
| varied | 3178488351 | cholesky | 0 | 9.6e-10 | 0.66 | 57 | **1** | |
| varied | 2673689700 | multiscale | 0 | 2.4e-9 | 0.16 | 57 | 0 | 548 |

So 20.3% of hostile cases and 5.7% of varied ones were refused. **Three of the four runs fail, on those 12 refusals,** which are of the kinds above: two log-likelihoods
within 3e-4 of zero, and ten matrices with repeated or nearly repeated sites. In three SciPy is itself 4e-7 or more from long double, in one the long-double
reference gives no number, and one is too large for it. In the other seven SciPy is within 1.4e-9, so an answer was possible.

**The printed 1.2 is SciPy's error.** Case 1789921844/349 has 1,687 sites, and above 1,100 the test takes SciPy for the truth. It differs from SciPy by 5.8e-9, under a bound
of 5.0e-9. Computed afterwards in long double, SciPy is off by 5.7e-9 and Cholla by 1.0e-10. SciPy's two orders agreed to 2.8e-11.
