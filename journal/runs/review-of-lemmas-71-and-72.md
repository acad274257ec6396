# Review of Lemmas 71 and 72, the changed Lemma 30, and the local term

> Lemma 71 holds, with small omissions. Lemma 72 is true, but its use with the pools of Lemma 30 is not proved. The claim on the local term is false where rows tie. No answer was found outside its bound.

Read at deea53a5, against the code, and tried on the program of that commit.

## Lemma 72: recombined vectors

The identity is right. `T` is triangular in the order that the code uses, `apply`, `undo` and `weights` agree with each other, and `T` comes from `v'x` alone, so it does not depend on the probes.
The sill's sums, the sampled combination, the operators' known difference and the derivatives' forms are all taken on the changed vectors, and changed back where they should be.

**The gap.** Lemma 30 replaces a run of combinations by one whose weights are the roots of their sums of squares. That was sound while each bound was a sum of `|weight|` times a length.
Now `FarFieldBounds::weights_of` applies `T⁻¹` to those weights, which have lost their signs. The result does not bound the run's own `T⁻¹a`:

- Let the second vector be replaced by itself plus ten times the first. The combinations `(1, 0)` and `(10, 1)` then have the weights `(1, 0)` and `(0, 1)`, so their pool needs `(1, 1)`.
  The code pools first, to `(10.05, 1)`, and gets `(0.05, 1)`. That is twenty times too little in the first place.
- With `(−10, 1)` it gets `(20.05, 1)`. That is safe, but loses the very cancellation that the lemma is for.
- A run of one combination loses its signs too, so few levels do not avoid it.

This touches `fine_operator`, `entries_in_form` and `slack` within `h` and `k` of Lemma 18. It does not touch the residual's own term, nor `sum dₐₐ`. The log-likelihood's bound has `h` and `k` only by their squares,
which were below a thousandth of the tolerance in the two runs whose terms were read. The bounds of coefficients, maps and gradients have them to first order.

**The cure** is to apply `T⁻¹` to each combination and then pool, and to say so in Lemma 30. Until then "proved" is too strong for effects and slopes on the far field.

**Two smaller points.**

- The last sentence of the proof says on which lengths a derivative's rounding is charged, and the code does that. It does not say why the count of roundoffs covers the changes, each of which adds up to `p + q` terms. Nothing was added to that count.
- "The rounding of `T⁻¹a` is of second order" is true in size. It is worth saying that it is a roundoff of the bound before this lemma, and not of the smaller one after it.

## Lemma 71: the gradient in double-double

(a) is right. So are (b) and (c), as far as reading can show, and the code charges each term as it is written. These should be mended in the text:

1. **The error of the computed `B`.** The proof bounds it by `f` "relative", and does not say in which norm. In the Frobenius norm that would cost the trace `√n f‖B‖`, which is not charged.
   The claim survives because the first solve's error is a sum of matrices of rank one, whose norms add up to at most `f‖B‖`. The second solve's is `√(nγf)‖B‖`, and `f ≥ γn²`. So the `2θ` has room for both, but the proof must say so.
2. **A scale whose terms cancel.** Lemma 70 now lets `sum |gₖ(zᵢₖ − cₖ)|` reach 10⁹. The exponent is then off by about 2⁻⁷⁵, where (b) and `sᵢ` allow 2⁻⁸⁵ for a scaled entry and for the known noise.
   It holds up to about 10⁶, and years with their squares have about 10³. Charge the exponent's error, or state the limit.
3. **The truncation.** `2⁻⁴⁸(2ν)⁴/30` is the estimate for the range. For the smoothness, the entries that matter go as `r^2ν`, so `2ν` becomes `2ν |log r|`.
   With a smoothness of 2.2 and a range of 300 widths, that derivative was off by 2e-10 of itself, where the formula gives 4e-14. The allowance of 1e-10 is on larger sizes, and the term in `μ` grows faster there, so we know of no failure.
4. **"Proved, but for the truncation"** leaves out that the error of the coordinates is only estimated for a rotated or stretched model, as section 12 says.

**Tried** against algebra to 70 digits, on 14 rows: scales with and without a mean or known noise, slopes, effects, kinds, replicates, logarithms, time, nested and anisotropic fields, zero variances and repeated rows.
In all 13 cases that had a bound, the error was under 3e-5 of it, and the information was right to 1e-13. Two more had no bound and said why. Two were refused as `inaccurate`, as by the earlier program.

## Lemma 30

The new `t₀` is right, and the code has it, with `L` taken for each block. The text should say "of its block". With four slopes and levels, an entry can change by 1.7e-49 and not 1e-49, which does no harm.
A slope's column in units from 1e-40 to 1e49 gave the same log-likelihood and gradient, at a variance of zero too. At 1e99 the gradient is refused, with advice.

## The local term

"It has the same bits for the rows in any order" is true of the term's values as a set, but not of which row gets which.
Rows of one site with the same value tie in the sort, and get different terms. If they differ in a time, a replicate, a level or a column of the scale, the model tells them apart.
With whole-number readings from 30 stations on 20 days, four orders of the rows differ by 2e-5 in log-likelihood. See `numbers/a_local_term_of_stations_in_time_depends_on_the_order_of_the_rows`.

Nor is it free of the origin on a grid that goes all round the globe or a pole. Half a turn in longitude moved the log-likelihood by 8e-6 and by 4e-4. Regional grids, one across the date line, and plane coordinates that were moved by millions agreed to 1e-9.

## The search for an answer outside its bound

None was found.

| What | Reference | Worst error, over its bound |
|---|---|---|
| 12 log-likelihoods on the far field, on 16,000 to 50,000 rows: up to 100 levels, variances up to 1e6 times the field's, slopes, a scale, kinds and known noise | rings | 0.05 |
| 10 gradients of those | differences of the same | 0.004 |
| two more with their gradients on three nodes, one of which was killed amid the second | the same | 0.003 |
| three maps from 4,500 rows, with strong effects or a slope: means | dense algebra | 0.0003 |
| their variances | dense algebra | 0.5, as a midpoint's is |

None of these needed a retry.

## The two cases on strong effects

Each has replaced its timing against a control by a look at the course of the evaluation. That is steadier, and stricter in allowing no retry. Each also covers less:

- `random_effects_of_weeks_...` would pass a point that stays on the far field, has no retry, and then measures its forms again at quadratic cost. The first version would fail that. It should count "measuring again" as the other case does.
- `strong_random_effects_...` has one point in place of two, so it does not see what a fit learns. It has REML in place of maximum likelihood, and does not ask which product answered. It does fail on the earlier program.

The first versions of both pass on this program, in the control's time.

## What was done about it

The pools are now taken last, and rows that are alike get one local term. The two cases got back what they had lost. The other points are mended in the text.
Two of them are only stated there, and not charged: an exponent that cancels from over 10⁶, and the roundings of the change back in a derivative's forms.
