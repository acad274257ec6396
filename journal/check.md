# The check

**Problem.** The precision rule, the scouts and the network can all be wrong. An answer needs a bound that trusts
none of them.

## Derivation

For any invertible `L`, let `F = inv(L) Sigma inv(L)' - I`, which is symmetric; `|F|` is its Frobenius norm.

**Log-determinant.** `logdet Sigma = 2 sum log L_ii + sum log(1 + f)` over the eigenvalues `f` of `F`, and
`|log(1 + f) - f| <= f^2 / (2 (1 - |f|))`. So it is `2 sum log L_ii + tr F`, to within `|F|^2 / (2 (1 - |F|))`.

**The trace.** For `s` Gaussian probes, `mean(g'Fg) - tr F = sum f (chi2_s / s - 1)`. By Laurent and Massart's tail, which holds
for weights of either sign, that exceeds `2 |F| sqrt(t/s) + 2 max|f| t/s` in either direction with a chance below `exp(-t)`.
With `s = 63`, `t = 28` and `max|f| <= |F|`, that is `2.22 |F|`.

**The norm.** `mean |Fg|^2 = sum f^2 chi2_s / s`. Its lower tail is worst for a single eigenvalue, where it falls below
`x |F|^2` with a chance of at most `(x exp(1 - x))^(s/2)`. For `x = 1 / 2.36^2` that is below `exp(-28)`.

So the log-determinant is good to `5.25 rms|Fg|`, but for a chance of 2e-12. Probes are seeded by the parameters and the attempt.

**Quadratic form.** The design's `w'w - w'Fw` trusts that `L w = v`. Instead, for *any* `x`, with `z = inv(L) (Sigma x - v)`:

    v' inv(Sigma) v = v'x - (L'x)'z + z' inv(I + F) z,    and the last term is at most |z|^2 / (1 - |F|)

A fault in the first sweep then only makes `z` large. The data and 63 probes fill a block of 64 vectors.

## Two holes, found by review after my own tests had passed

**Damage to `z` moved the answer at first order, and the bound at second.** A flipped bit in one partial sum of the last
sweep was accepted with an error of 1.6e-6. My tampering test had hit finished blocks only. Since `F` is symmetric,
`g'z - w'Fg` is `g'` times the error in `z`, so the probes measure that error for nothing. The bound now includes it, or the
whole correction if that is smaller. The test now damages partial sums too.

**The matrix is itself rounded, and on a lattice the roundings recur.** I charged `8 u |x|^2`, as for independent errors. With
stripes on a 72 x 72 lattice the answer was 3.6e-8 from an extended-precision one, under a bound of 3.5e-9. If a distance
occurs `m` times the error can be `sqrt(m)` times larger.

| Factor on the squared norm of `x` | Result |
|---|---|
| 8 | wrong on that lattice, and once in 3,000 varied cases |
| 16 | right on the 3,000, but cannot cover the lattice |
| `8 + 4 sqrt(n)` | safe, but refused a scattered case on which two orderings agree to 9e-13 |
| **`16 + 4 sqrt(m - 1)`**, `m` counted among neighbours in the dataset | chosen; see `accuracy.md` |

This term, unlike the others, is a model and not a proof. The worst case, `u (sum |x|)^2`, would refuse ordinary large problems.

## What is tested

`tests/tampering.rs` loses an update, doubles one, casts a tile twice, narrows and widens one, and flips bits, each in
many places. No accepted answer may be further from the truth than its own bound. One part was replaced: it demanded that a
single tile passed through single precision be stopped on the medium case, where it moves the answer by 1e-10 and should
pass. That demand is now made of an ill-conditioned case. An independent review accepted the change, and noted that a
double cast is stopped for being narrow, not for being double; the types are what rule it out.

## Its cost

It is now the largest single item: about 30% of the CPU at 25,600 sites and more above, most of it `Sigma X` at the peak
rate of double. `real-mix.md` has an idea for halving it, whose margin is unproved.
