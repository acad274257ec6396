# The check

> The two bounds, their proofs, the holes that review found, and the second witness to every entry.

**Problem.** The precision rule, the scouts and the network can all be wrong. An answer needs a bound that trusts
none of them.

The present bound is stated and proved in [the method](../../docs/method.md). This entry is its history.

## Derivation

For any invertible `L`, let `F = inv(L) Sigma inv(L)' - I`, which is symmetric; `|F|` is its Frobenius norm.

**Log-determinant.** `logdet Sigma = 2 sum log L_ii + sum log(1 + f)` over the eigenvalues `f` of `F`, and
`|log(1 + f) - f| <= f^2 / (2 (1 - |f|))`. So it is `2 sum log L_ii + tr F`, to within `|F|^2 / (2 (1 - |F|))`.

**The norm.** For `s` Gaussian probes, `mean |Fg|^2 = sum f^2 c`, where each `c` is a chi-squared over its `s` degrees of
freedom. Let `R = rms|Fg| / |F|` and `k = s/2`. By convexity its tails are worst for a single eigenvalue, where each has a
chance of at most `exp(-k (R^2 - 1 - 2 ln R))`. With `s = 30` and `t = 28.3`, `R` lies in `[1/4.13, 2.09]` but for `2 exp(-t)`.

**The trace.** Its error is `S = mean(g'Fg) - tr F = sum f (c - 1)`. The design bounds `S` by `|F|`, and `|F|` by `rms|Fg|`,
and multiplies the two worst cases. But both are made of the same `c`, so bound `S` by `rms|Fg|` directly. For `|v| <= u`,
`exp(-v) <= 1 - v + h v^2` with `h = (exp(u) - 1 - u) / u^2`. So for `|a| <= k u`,

    E exp(a (c - 1) - (h/k) a^2 c) = exp(-a) (1 - a/k + h (a/k)^2)^(-k) <= 1

Take `a = +-k u f / |F|`, multiply over the eigenvalues, and apply Markov's inequality. But for `2 exp(-t)`,

    |S| <= rms|Fg| (t / (k u R) + h u R)

That is convex in `R`, so it is largest at an end of the range above. With `u = 1.89` it is below `4.62 rms|Fg|`.

All four tails come to 2e-12, as in the design; the measure of damage below has one more, of 5e-14. An independent review
checked the proof, and tried 30 adversarial spectra with a million draws each at `t` = 3, 6 and 9: failures reached 5% of the bound. Probes are seeded by the parameters and the attempt.

The design's argument needs 63 probes for a margin of 5.25. This one gives 2.15 with 63, or 4.62 with 30. Both ways to
spend that were built; ns of CPU for each entry, best of several, side by side on a busy machine:

| Probes, margin | medium 8,000 | cities 16,000 | strong 24,000 |
|---|---|---|---|
| 63, 5.25 | 22.9 | 19.2 | 32.7 |
| 63, 2.15: a looser factor | 21.9 | 22.0 | 26.7 |
| **30, 4.62: a cheaper check** | 19.6 | 16.2 | 29.9 |

The noise is about 15%. Thirty won because the check's share grows with size, and because in all double it keeps the slack
that the reference's own rounding needs.

**Quadratic form.** The design's `w'w - w'Fw` trusts that `L w = v`. Instead, for *any* `x`, with `z = inv(L) (Sigma x - v)`:

    v' inv(Sigma) v = v'x - (L'x)'z + z' inv(I + F) z,    and the last term is at most |z|^2 / (1 - |F|)

A fault in the first sweep then only makes `z` large. The data ride in one block with the probes.

## Two holes, found by review after my own tests had passed

**Damage to `z` moved the answer at first order, and the bound at second.** A flipped bit in one partial sum of the last
sweep was accepted with an error of 1.6e-6. My tampering test had hit finished blocks only. Since `F` is symmetric,
`g'z - w'Fg` is `g'` times the error in `z`, so the probes measure that error for nothing. The bound now includes it, or the
whole correction if that is smaller. The test now damages partial sums too. Damage that happened to cancel the
true correction could still hide, so the correction now counts for no less than the measured error in `z` times the typical
entry of `w`. Only damage that lines up with the data *and* cancels the correction could pass.

**The matrix is itself rounded, and on a lattice the roundings recur.** I charged `8 u |x|^2`, as for independent errors. With
stripes on a 72 x 72 lattice the answer was 3.6e-8 from an extended-precision one, under a bound of 3.5e-9. If a distance
occurs `m` times the error can be `sqrt(m)` times larger.

| Factor on the squared norm of `x` | Result |
|---|---|
| 8 | wrong on that lattice, and once in 3,000 varied cases |
| 16 | right on the 3,000, but cannot cover the lattice |
| `8 + 4 sqrt(n)` | safe, but refused a scattered case on which two orderings agree to 9e-13 |
| **`16 + 4 sqrt(m - 1)`**, `m` counted among neighbours in the dataset | chosen; see `accuracy.md` |

That term was a model and not a proof, and it failed again on repeated sites. It has been [replaced](#rounding), and so has the allowance for damage
that is described above: the measured error in `z` is now always charged in full.

## What is tested

`tests/tampering.rs` loses an update, doubles one, casts a tile twice, narrows and widens one, and flips bits, each in
many places. No accepted answer may be further from the truth than its own bound. One part was replaced: it demanded that a
single tile passed through single precision be stopped on the medium case, where it moves the answer by 1e-10 and should
pass. That demand is now made of an ill-conditioned case. An independent review accepted the change, and noted that a
double cast is stopped for being narrow, not for being double; the types are what rule it out.

## The check of second order

The multiscale method has an orthogonal basis `W` and a triangular `U`. With `F = U' W' Sigma W U - I`,

    logdet Sigma = -2 log det U + tr F - |F|^2 / 2 + r,    |r| <= |F| |F^2| / (3 (1 - m))

where `m` bounds the eigenvalues of `F` in size, and their cubes are bounded by Cauchy and Schwarz. The sites that fill the last cells have variance 1 and the value 0, and add
nothing to either side. The details' part of `tr F` is computed from the weights and the matrix. The coarse part is left to the
check above, with four times its margin, which fails with a chance below `4 exp(-40)`. That leaves `|F|^2 = tr A`, for `A = F^2`.
The probes give `H = G'AG`. They are drawn from the parameters and the attempt's number, and the choice of predictors never sees them.

**The norm of `A`.** Split the probes into `G1` and `G2`, of 15 each. Given `G1`, `|G1'AG2|^2` is a sum of chi-squareds with 15
degrees of freedom, whose weights add up to `|A G1|^2`. A product of `1 + x` is at least one plus the sum, so

    E exp(-a |G1'AG2|^2) <= E (1 + 2a |A G1|^2)^(-7.5) <= E (1 + 2a |A|^2 c)^(-7.5)

for one such chi-squared `c`: `|A G1|^2 / |A|^2` is a weighted mean of them, and the function is convex. The mean of `|G1'AG2|^2`
over all splits is 225 times the mean square of `H` off its diagonal, and obeys the same bound, again by convexity. By Markov's
inequality with `a |A|^2 = 10.5`, `|A|` is at most 18.5 times that root mean square, but for `exp(-28.3)`. And `m^2 <= |A|`.

**Its trace.** By Laurent and Massart's inequality, the mean of the diagonal of `H` is at most `2 sqrt(t/30) |A|` below `tr A`, but for
`exp(-t)`. At `t = 28.3` that is within `1.95 |A|`. Their bound for the other side is twice as wide, so we use the *least* entry of the
diagonal. Each entry has mean `tr A` and variance `2 |A|^2`, so by Cantelli's inequality it exceeds `tr A + x |A|` with a chance of at most
`2 / (2 + x^2)`. The entries are independent, and all 30 do with a chance below `exp(-t)` for `x = 1.78`. The more directions `F` is
spread over, the smaller `|A|` is beside `tr A`, and the narrower the bound.

**More probes.** The same three steps with `s` in place of 30 give the margins in `check/probes.rs`, where a test does the sums. The
method takes 62 or 126; [policy](policy.md) says why. The check of first order, of the coarse matrix, uses 30 of them.

| Probes | `A` over the overlaps | mean | least | the first times the second |
|---|---|---|---|---|
| 30 | 18.5 | 1.95 | 1.78 | 36 |
| 62 | 5.85 | 1.36 | 1.08 | 8.0 |
| 126 | 3.11 | 0.95 | 0.72 | 3.0 |

That is three tails where the first check has four, 1.5e-12 an attempt, and the same one more for damage to `z`. An evaluation may
make three such attempts before it gives way to the whole factor.

**The quadratic form** now counts `z'z`, which leaves at most `m |z|^2 / (1 - m)`. Here the correction `w'z` is far above the tolerance,
so it cannot stand in for the measured damage to `z`, and that is charged in full. A mean needs nothing new: `mean-model.md`
uses only these bounds between pairs of vectors.

**Rounding is not damage.** Charging the whole measured error in `z` as if it lined up with the data costs a factor `sqrt(n)`. On the CO2 data with
no mean (variance 3e5, nugget 10) that alone failed the check of second order. That error was 6 to 23 times `u |x| sqrt(tr inv(Sigma))` on two real
datasets. Up to 200 times that, it was taken for rounding, and charged at twice what it would do unaligned. That too assumed that errors do not line up, and is gone.

### Faults that the probes cannot see

The first check passes only if `|F|` is about the tolerance, so any fault that could matter shows. This one passes if `|F|^2` is.
**A fault that keeps `F` symmetric can therefore move the answer at first order, and the bound only at second.** A fault that does not
shows in `G'FG`, and is charged at 100 times its asymmetry (a margin, not a theorem). A fault in a regression's factor does no harm, as the
trace is taken from the finished weights. Every other number behind the answer needs a second witness.

| Symmetric fault | What stops it |
|---|---|
| The product of two spans, which is used both ways, is lost or doubled | **At first nothing.** With two towns of 512 sites some ranges apart, a lost one was accepted 2.2e-7 off, under a bound of 6.0e-10. A product now fails unless it took exactly its pairs. |
| A patch's weights change after their trace was taken | A checksum, compared after their last use |
| A tile of the coarse matrix changes | A checksum, compared when the factor loads it |
| The regressions are given a slightly wrong matrix all over | The probes' own estimate of `tr F`, if that is more than 4.62 times `rms|Fg|` |
| An entry is wrong in a product, or behind the coarse matrix | Both passes generate every entry. Their *fingerprints* must be equal. |
| An entry is wrong behind a regression | Its fingerprint must equal that of the node's products, or else of a fresh generation |
| A square is rotated wrongly | The sum of its columns is rotated too, by other code (Huang and Abraham's checksum) |
| A square or a quad goes bad in a node's memory, or the wrong one is looked up | Its *balance*, below |
| The trace is added up wrongly | Its products have checksums, and its last sum is taken twice ([since the pivots are in single](regressions.md#single-precision)). The difference is added to the bound. |
| A rotation goes bad in the dataset's cache | Each is tested for orthogonality after its use |
| A block's weights are not triangular | Their zeros are counted after the trace ([review](../runs/review.md#what-broke)) |
| `X` changes between the products and `v'x`, in either check | A checksum, compared after that use |

The products have since ceased to stand witness to the regressions and the coarse matrix: see [upper-levels](upper-levels.md#faults).

**The last six were open for a while.** I had reckoned that a wrong entry might pass at ten times the tolerance, and had not thought of the
trace's own sum or of the rotations. Then I flipped one bit at a time inside the tasks, 54 times in each place (760 sites, bounds of about 2.5e-9):

| Place | Accepted beyond the bound, before | Worst error | After |
|---|---|---|---|
| an entry for the regressions or the coarse matrix | 0 | 1.2e-9 | 0 |
| a projection | 3 | 3.8e-8 | 0 |
| a rotated square | 3 | 8.2e-6 | 0 |
| a remembered square | 1 | 4.1e-9 | 0 |
| a patch's quad | 0 | 7.4e-10 | 0 |
| a block's trace | 41 | 0.10 | 0 |
| an entry of a product | 4 | 3.0e-8 | 0 |
| a cached rotation | 18 | 2.2e-3 | 0 |

**Fingerprints.** An entry has the same bits wherever it is generated, so two generations can be compared exactly, and no rounding
needs a model. A fingerprint is the sum of the numbers' bits as integers, so it does not depend on the order or on the gang. What is made
from entries carries a *balance*: their fingerprint less its own. Each reader takes the fingerprint again from the numbers that it read, and
adds the balance. So a change anywhere between the generator and the trace ends up in one integer, and the attempt is repeated unless that is zero.

A patch's fingerprint goes to the total with its sums, and its audit sends the other side. When the audit took the difference itself, a node
could spoil a patch, report its sums and be lost, and the audit of the remade patch vouched for them.

| Other ways | Why not |
|---|---|
| One more vector, with coarse variables only | It costs a probe or a third panel, compares only to rounding, and says nothing of the details' entries |
| The probes' estimate of each block's trace | By my estimate it sees about 1e-3, and 1e-5 is needed |
| A plain sum of the bits | A wrong sign that is counted twice overflows away. The upper half is now added again at the bottom. |
| Rotating everything twice | Exact, but twice the arithmetic, and a fault that repeats would pass |
| Generating all of a patch's entries twice | Only those that the trace read matter, and a small gang's products have already seen most of them |

**What it cost.** Under `perf`, checking rotations is about 2.5% of an evaluation at 8,000 to 24,000 sites, and the audit was 2.4% at 8,000 before the
products stood witness at the finest level too. I did not time it alone; [with the speed work that followed](multiscale.md#paying-for-the-second-witness) the main job is no slower.
A gang of over eight generates its patches' entries again. At 150,000 sites on 16 machines that was 0.5 s of a node's 4.8, all at the end, so it became a tile
of its own, which runs while the gang waits for the coarse factor. In 300 accuracy cases the first version answered as many by this method as before, in as many attempts.

*My mistake:* the total now reads the products' summaries, and it had the critical path's priority. So every product was also *sent* to its node, and 800,000
sites failed on real machines. No test of mine counted the bytes.

**What is still trusted.** As in the first check, the code. The sites, the data, the covariance function's tables and the sums were too, until
[they were sealed](../bugs/flipped-bit-in-a-node.md); now they are trusted only while they are made. Besides:

- A rotated square may be wrong by up to 64 `eps` times the sites in its cell, which is up to three times what its rounding is charged. The most that rounding
  did was 13.8, over the accuracy tests and three runs at 101,000 sites.
- A fingerprint is certain to show one flipped bit. Several faults could cancel in it, and so would two entries that changed places.
- A product that is made again after its node is lost is not held against the fingerprint that was first announced. That takes two faults at once.

A product by the [far field](far-field.md#faults) has no fingerprints. A second operator is its witness.

### What is tested

`tests/multiscale_tampering.rs` flips bits in, and narrows, one tile of each of the 17 classes that hold numbers, loses and doubles
steps, and flips bits in the eight places above. `tests/multiscale.rs` and `tests/schedules.rs` run one to three levels under the simulator.

`test_rounding.py` lines roundings up on lattices and at stations, and `tests/rounding.rs` drives what is measured again and the attempt in double-double.

## Rounding

[Its own entry](rounding.md) says why it is done this way. Let `u = 2^-53`. The sweeps use `Sigma + E`, where no entry of `E` exceeds `e`. So they see
`F + A`, with `A = U'EU`, where `U` is the inverse factor. Let `m` bound the eigenvalues of what they see.

**How much `U` magnifies.** No eigenvalue of `Sigma` is below the nugget, so those of `UU'` are at most `P = (1 + m) / (nugget - n e)`. For the part
`C` of `U` that is a Cholesky factor, `|CC'|` is at most 18.5 times the root mean square of `Cg . Ch`, or less with more than 30 probes, as for `|A|` in the check of second order; and at most `P`
times the root of its order. For a regression's column, take the quads in groups with the same `s` sites under them, and let `N` be the sum of `sqrt(s)` times the
Euclidean norm of each group's weights. Then `N` bounds the 1-norm of its weights on the sites. With

    S = min(n P, n |CC'| + sum N^2)

we have `|A| <= e S`, and `|U'd|^2 <= S` for any `d` with entries up to 1.

**The log-determinant** changes by `tr A`, and by at most `|A| (|F| + |A|) / (1 - m - |A|)` besides. The Cholesky factor's part of `tr A` is at most
`n e |CC'|`, and a column's at most `e N^2`. In the wavelet basis `e` grows with each rotation. A product with an orthogonal matrix of order `k` is built up from `k`
partial sums, and each is the product with some of its rows, so no larger in Frobenius norm than the square `B` that is rotated. The `k` products, if they are
rounded, come to `sqrt(k) |B|`. So the error is at most `(k + sqrt(k)) u |B|`, where `|B|` is at most the diagonal times the root of the number of entries behind it.
Later rotations keep its norm. That adds 40 `u` to `e` for each level, and 76 more if it is mixed. The sums of a column's trace itself round `k` times on the way
from any term, and no covariance exceeds the product of two deviations. So they add `k u` times the square of the weights' sizes, each times its variable's deviation.

**The quadratic form.** For any `x`, with the exact residual `z = U' (Sigma x - v)`,

    v' inv(Sigma) v = 2 v'x - x' Sigma x + z' inv(I + F) z

The computed `z` is within `d = (its measured error) + e |x|_1 sqrt(S)` of that, which moves the last term by at most `(2 |z| d + d^2) / (1 - m - |A|)`. The first
two are computed as `v'x - w'z`, which is off by at most `e |x|_1^2`, plus the measured error in `z` times `|w|`. The [far field](far-field.md) has a smaller
bound in place of `|x|_1`. When the form is measured again, both of those give way to `2^-68 |x|_1^2`. All this is bilinear, so it holds between the values and the
mean's terms too, and the coefficients and REML follow as in `mean-model.md`.

**Kriging.** A new site's covariances `c` are rounded too, which moves `W = U'c` by at most `e sqrt(S)`. So the variance needs only `|A|`, and the mean is off by
at most `e |x|_1 + |W| d` more.

**When the trace is measured,** the probes give `H = G'AG`. Then `|A|` is at most 18.5 times the root mean square of `H` off its diagonal, and the mean of the diagonal is
within `3.83 |A|` of `tr A`, by Laurent and Massart's inequality. That mean is charged, not corrected for. With the bound on `|CC'|` these are four more tails of
`exp(-28.3)`, so an attempt has eight at most, or 4.1e-12.

**Sums.** `v'x` and the final sum are in double-double. Any other sum of `k` terms is charged `k u` times their sizes. The squared pivots add up to no more than the trace,
which limits how much of their logarithms can cancel.

**Not proved.** The sweeps' own rounding is not bounded in advance. For the data it is measured, by the asymmetry. For the probes it is part of what they measure as `F`,
but it is not linear in them, so the margins are not a theorem for that part.

## The cost of the first check

About 30% of the CPU at 16,000 sites and more above, half of it generating `Sigma` twice over. `real-mix.md` has an idea for
using only the lower half.
