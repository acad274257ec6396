# A saved log-likelihood was off by up to 3.5e-3

**Found by** the independent testing of the numbers, and then by that of the bound, whose climbing search reached a million times the `error_bound`.

**How it showed.** Forty wells, three of them doubled at 30 cm, with no nugget and the mean `depth + x + y + temp`, were 1.4e-6 off. Coefficients and predicted means left their bounds too. Nothing warned. 2bd36ceb has it.

**Cause.** Close pairs make all rough terms nearly parallel under `inv(Sigma)`, and an intercept is nearly a sum of strong effects. Their Gram matrix was factored in double, so the basis had overlaps of `u` times two reaches.
The residual was taken off that basis in one pass, and each later direction put back some of the earlier ones. That has a third reach as a factor. Lemma 18 charged `4(p + 1)` roundoffs of two, by a count that nobody had proved.

**Fix.** The lemma now assumes nothing of how the combinations were found. Their products are measured in double-double, and added to `k` and `h`. `check/src/least_squares.rs` repeats each pass of Gram-Schmidt until they stop falling.

- The measured `b'Gb - 1` of each direction goes into the determinant. It used to be charged instead, which is why shares of 0.9998 were common.
- The same mistake was in Lemma 19(a): the sums of the forms in double-double were charged on a combination's 1-norm, though their rounding does not cancel. They now have a term of their own.
  So it was with the sums `c'x` of a prediction, in Lemmas 20 and 21. Neither was ever seen to matter.

**Cost.** With a zero mean nothing changes, and with a constant one a few dozen operations in double-double do. Fewer problems are refused, since the count was far too large where it was not too small. On the same drawn problems:

| Drawn from | Problems | Answered by 5f7bdd7f | Now | No longer answered |
|---|---|---|---|---|
| all options | 394 | 280 | 292 | 0 |
| nuggets below 1e-8, with a mean | 403 | 268 | 288 | 0 |
| close pairs, with rough and smooth terms | 438 | 112 | 212 | 0 |

On 800,000 sites, with a zero mean and with a constant one, the log-likelihood and the factor have the same bits as with 5f7bdd7f. These are the core-seconds of a first evaluation on one node of a busy machine, in turns:

| Mean | 5f7bdd7f | Now |
|---|---|---|
| zero | 68.9, 74.1, 64.3 | 75.0, 67.7, 67.9 |
| constant | 69.2, 72.8, 60.9 | 69.2, 66.4, 68.4 |
| 1,000 levels, on 4,000 sites | 15.8, 14.7, 12.6 | 13.5, 14.4, 10.7 |

One thing got worse. The false count made some attempts miss, so that double-double gave the coefficients' standard errors. In the worst such case that is known, those are now 0.37% off, where they were 0.05% off.

**[The review](../runs/review-of-lemma-18.md)** of the lemma, which was independent, accepted it with seven small changes. It found two steps that were asserted and not proved: the size of the Gram matrix's entries, and the rounding of the sums `v'x`. The first is now measured, and the second charged.

**Tests.** `numbers/a_loglik_with_plain_covariates_is_off_by_a_millionth` and `numbers/a_loglik_with_effects_and_a_covariate_is_off_by_more_than_1e_8` in `tests/bugs`; `tests/test_climb.py`, which runs the search briefly;
and in `check`, `the_overlaps_that_are_left_are_charged` and `in_the_fit_of_the_mean`, which fail if a measured overlap is left out.
