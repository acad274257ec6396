# A referee's report on Lemma 18, with the additions to Lemmas 19(a) and 30

Of 9ce8efed. **Accept, with small changes to the text.** The four claims follow from Lemma 16, and the code charges what they say. No answer was found outside its bound.
Two steps are asserted rather than proved, and one charge of the code is in no lemma. I know of no input for which any of them matters.

## What holds

| Claim | Why | The code |
|---|---|---|
| `‖y‖ ≤ k`, `‖B − I‖ ≤ h` | the triangle inequality | `skew` has only the overlaps with earlier directions, so `‖S‖²` is rightly the sum of `2 skew² + surplus²` |
| (a) | the Schur complement, and `y'B⁻¹y ≤ k²/(1 − h)` | the same |
| (b) | the error is at most `k/√(1 − h)`, which is less than is claimed | the same |
| (c) | Lemma 6(a), with `tr D` | adds `tr S` to the value, and charges the rest |
| (d) | the eigenvalues of `B` | nothing to charge |
| `2√b` standard errors | `k²/(1 − h)² ≤ 2b × 2` | |
| `32(p + 3)u²` | two products, `2p` additions and the symmetric part leave room for the ridge and for merged rows | `(2(p + 1) + 4) × 16u²`, also for panels |
| Lemma 19(a), `256(N + 4)u²` | entries are at most 2, and `add_combination` states `2⁻¹⁰⁰ = 64u²` a term | `16(N + 4) × 16u²`, on 1-norms that do not cancel |
| Lemma 30, `+ Sₐₐ` | (c) for the leading block | takes `h` of the whole basis, which is more than is needed. Only the `d` are pooled |

Gram–Schmidt reads only `Ĝ`, even to decide when to stop, so it adds no dependence on the probes. Whatever it returns has been measured. A basis that is poor, or not a number, fails the test `h < 1/2`.

## What should change

1. **"No entry of `Ĝ` is above the product of its two vectors' `ρ`" is not proved.** Lemma 25(a) bounds the exact `x'Σx` and `v'Σ⁻¹v`. The computed entry differs by Lemma 16's error, and a panel has no such lemma for `ρ`.
   The factor 2 in each `ρ` leaves much room. But the proof would be whole if the charge were on `|a|'|Ĝ||b|` itself, or if an attempt tested `|Ĝ_ab| ≤ 4√(Ĝ_aa Ĝ_bb)`.
2. **The code's `ρ` is not quite the lemma's.** The text sums it over a combination's terms "as if nothing cancelled". `Defects::energy` does so for `√Q` and `‖ẑ‖`, but takes `7δ` of the combination itself.
   The new term of Lemma 19(a) uses it too. Say so, or leave `δ` out of this `ρ`, which the test in 1 would allow.
3. **The rounding of the sums `v'x` is left uncharged, and is not "of second order".** Its share of the charge for `v` goes as `√γ`, while section 1 neglects only shares of 1e-9.
   "`16√γ`, or 1e-4" also needs `γ ≤ 3.9e-11`, or 350,000 additions, and the lemma states no such limit. Multiply that charge by `1 + 16√γ`, and the paragraph becomes a proof.
4. **REML has a charge that no lemma states:** `8u(1 + |2 log wₐ + log scale| + |log scale|)` for each term, for the logarithms and for `log det X'X`. By my count that determinant needs about `6u` a term, so the charge seems enough.
   It is a count by hand, and section 12 no longer lists any for this lemma. Lemma 30 at least names "its own rounding".
5. **In (b) the sign is wrong.** As `b₀` is the values *plus* a combination, the coefficient is minus its weight in `b₀`.
6. **Say that (d) is no promise about standard errors.** Without REML or effects, `h` enters the bound only through `1/(1 − h)`, so an answer may pass with `h` near 1/2.
   The worst that I reached is a standard error that is 0.37% off, under a log-likelihood that is right to 8e-13. It has 16 rows at repeated sites, and a nugget near 1e-14.
   5f7bdd7f took two more attempts there, and was 0.05% off. If standard errors are to be held to anything, an attempt should also need, say, `h < 1e-3`.
7. **The changelog's test names the field's and the effects' variance, but not a slope's.** With a large `slope_variance` and a nugget above 1e-8 of the field's variance, 5f7bdd7f was up to 1.7e-6 off.
   All 77 such answers had retries, so the test's second half caught them. It would be safer to name slopes too.

## What was tried

The reference has 90 digits. The search was `tests/climb`, mostly beyond its usual ranges: effects up to 1e16 times the field's variance, slopes up to 1e12, trends up to 1e14, nuggets down to 1e-20, and up to 45 levels on 100 rows, so that directions are pooled.
Of 4,900 problems, 3,943 were answered.

| Error over bound, at most | |
|---|---|
| log-likelihood | 0.75 |
| coefficients | 0.13 |
| predicted means | 0.49 |
| predicted variances | 0.99 |
| gradient | 0.002 |

- The search can see the old fault. On 5f7bdd7f it found those 77 answers outside their bounds in 90 seconds. All are now answered, within 0.04 of their bounds.
- **No new refusals.** 5f7bdd7f answered none of 276 problems that are now refused, and all of 391 that it answered are still answered.
- **No loss of speed,** in single runs, by seconds of CPU:

  | Model | 5f7bdd7f | Now |
  |---|---|---|
  | 3,000 rows, about 950 levels | 15.2 | 15.4 |
  | 1,200 rows, about 700 levels with a variance of 1e4 | stopped after 25 s | 4.4 |
  | 1,200 rows, a slope on about 600 knots | 1.6 | 1.5 |
  | 3,000 rows, 99 covariates | 1.1 | 1.0 |
  | 1,200 rows, 200 levels with a variance of 1e6, a nugget of 1e-9 | refused | 7.8 |

  Where both answered, they agree to the last digit. The two other answers were not held against a reference.

## What was not looked at

- Lemmas 5, 16 and 17 were taken as given. The sums that measure `δ` are in double, for each vector apart, so their rounding does not cancel in a combination either. I did not work out whether other terms cover that.
- No problem with a reference had more than 100 rows, or more than one node.

## What was done about it

All seven changes were made. For the sixth, the lemma says what (d) does not promise. No attempt needs a smaller `h`, since that would refuse problems that were answered before. [The bug's page](../bugs/overlaps-of-the-mean.md) has the rest.
