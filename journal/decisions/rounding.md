# Rounding: proved, or measured

> Its worst case, measuring it where that will not do, and a last attempt in double-double.

**Problem.** The check multiplies by the same rounded entries that the factor was made from, so it cannot see their errors. Until fd1a3f4
it charged them as if they were independent, with a correction for lattices. On sites repeated at two stations it answered 1.1e-8 to 3.9e-8
off, under bounds of 4e-9: two groups of `m` sites share one rounded entry `m^2` times. That was the second layout to break the model.

**Decision.** No term assumes anything about how roundings line up. There are three tiers, and an evaluation stops at the first that will do.

| Tier | What it does | Cost |
|---|---|---|
| The worst case | charges every rounding in full, from norms that the check measures | nothing |
| Measuring again | recomputes only the terms whose worst case is too large, in the same attempt | see below |
| Double-double | factors, checks and kriges with 31 digits, up to 10,000 sites | a last attempt |

Since this was written, [a sample of entries](sampling.md) has replaced most uses of the precise forms, and [centring](centring.md) has tightened the worst cases of the multiscale method.
Its coarse trace is no longer measured again.

Below, `u = 2^-53`, `Q = inv(Sigma)`, `x` is the computed `Qv`, and `U` the inverse factor. [The check's entry](check.md#rounding) has the bounds.

| Other ways | Why not |
|---|---|
| A third patch to the model | It is fitted to the layouts that were tried |
| The worst case alone (3edd1b4) | Safe, but its data term grows as `n^2`. It refused log-likelihoods near zero, and nuggets below 1e-3 gave way to the whole factor. |
| Always measuring | 5 ns for each pair of sites, taken twice, against 0.6 to generate an entry; and the far field visits no more than a linear number of pairs |
| Measuring in a second attempt | Simpler, but it pays for the factor twice |
| Measuring a random sample of blocks | Bernstein's inequality needs about 30 samples for each factor gained, and an upper level has only a few hundred blocks |
| Centring each square before it is rotated | Gains only the ratio of the range to a cell's side, and changes the hottest kernels |

The last four were weighed on paper and not built.

## A Matérn in double-double

Let `t` be the squared distance in ranges, `f` the correlation, and `p_k = (-t)^k f^(k)(t) / k!`. Since `f` is a mixture of `exp(-st)`, the `p_k` are
the probabilities of a mixed Poisson variable: positive, with sum 1. And `f(t (1 - y))` is the sum of `p_k y^k`.

I had meant to sum the Gamma mixture with exponentials in double-double, at about 0.3 ms a value. It needs none. Bessel's equation gives each `p_k`
from the two before, so the ratio `p_1 / p_0` can be carried from `t = 8192` downwards, halving `t` at each step. In that direction the other solution dies
out, so any guess will do for a start (Miller's method). That solution is `t^nu B(t)`, for a series `B` of positive terms, and the Wronskian
`f (nu B + t B') - t f' B = nu` then gives `f` itself. Only the four operations and one square root are used, so every CPU gets the same bits.

| Grade | Made of | Charged | Worst against mpmath, 700 points |
|---|---|---|---|
| ordinary | 256 quartics an octave | up to 6.9 `u`, below | 1.2e-16 |
| `Precise::panel` | 256 polynomials of degree six, a cache line each | 2^-68 = 3.4e-21 | 7.3e-23 |
| `Precise::full_panel` | 32 Taylor series of 16 terms | 2^-85 = 2.6e-26 | 1.0e-31 |

Half of each precise charge is for the sums that the entries go into. The other half rests on a count, not on a formal proof. A step of the descent adds
about 2^-99, and there are at most 1,000. A short polynomial adds four roundings of its quadratic term (2^-71), its seventh power (2^-71.7) and
the cut low parts (2^-72).

A precise form takes 5.0 ns an entry in the plane and 6.6 on the sphere, where an ordinary entry takes 0.63 and 0.82 (a busy Xeon). Left to the compiler,
the gathering of coefficients made it 6.8; it now shares the ordinary kernel's shuffles.

## The error of an ordinary entry

It had been measured at some points and doubled twice. That could not be turned into a proof, because the table's values came from a sum of a hundred
library exponentials, at a `t` that had been rounded three times. So the table is now cut from the values in double-double. That takes 4 ms for 33 octaves,
where it took 1. In units of `u` times the variance, an entry is then off by at most:

| Source | Bound |
|---|---|
| rounding the piece's constant, and the result | `2 p_0` |
| the squared distance, which is off by `d` = 4 roundoffs in the plane, 5 in space and 7 on the sphere | `d p_1` |
| packing the cubic and quartic coefficients in one word | `p_3 + p_4 / 4` |
| dropping the fifth power, over a half-width of 2^-9 | `16 p_5` |
| the arithmetic of moving the series by up to 1/16, and higher powers | 1/2 (0.3 by my count) |

As the `p_k` add up to 1, the sum is at most `2.5 + (d - 2) p_1 + 14 p_5`. Now `k p_k` is the density, at `log t`, of the logarithm of `4 G_nu G_k`, for two
independent Gamma variables. A convolution is no higher than either factor, and the density of `log G_a` is at most `min(a, sqrt(a / 2 pi))`. Also `p_1 <= 1/e`.
That gives 3.9 `u` for smoothness 1/2 in the plane, and at most 6.9. Over 2.7 million entries the worst was 0.51 of it (`tests/matern.rs`).

Another family states the accuracy of its own function. Its table is compared with that function as it is built, and the distance adds `0.54 d u`, since a
correlation that is valid in space is a mixture of `sin(r) / r`.

## Measuring again

The first total of the check's sums decides. It takes the fewest parts, dropping the dearest first, with which the bound would pass if they came out unchanged.
If even all would not do, nothing is measured, and the next attempt is planned as if it had been. Usually no part is wanted, and the graph ends without waiting
for those tiles.

| Part | What is computed | What is left |
|---|---|---|
| The data's forms | `2 v'x - x' Sigma x`, with precise entries | 2^-68 for `e`; the sweeps' rounding enters only squared |
| The whole factor's trace | `(Ug)' E (Uh)` for the probes, with `E` the precise entries less the ordinary | the probes' margin: 71 times the root mean square off the diagonal |
| A level's regressions | their trace in double-double, from precise entries and rotations that round once | `2 + 2 level` roundoffs, in place of 44 to 121 a level |
| The coarse trace | as for the whole factor, with that matrix; on a retry at up to 200,000 sites, with one that has no expansions | both of those |

At first this stage had one witness: the new log-likelihood had to lie within the first one's bound. But that bound is above the tolerance by construction, and
review got an answer 3.4e-8 off under a bound of 2e-13 by flipping one bit in a form. So the forms are now taken twice and compared, which doubles their cost.
What is found of a trace no longer changes the answer. It is added to the bound, so a fault there can only widen it.

The forms visit every pair of sites. So above 40,000 sites they are wanted only if rounding takes over half of the tolerance; otherwise another attempt is cheaper.
A skipped stage costs nothing that shows in a timeline, and the slower table is 3 ms, or under 1% of the smallest evaluation of the main job.

Uniform sites, variance 1. The machine was so busy that times differed by a factor of three, so only attempts are given.

| Sites | Range, smoothness, nugget | Attempts at fd1a3f4 | Now | Measured again |
|---|---|---|---|---|
| 50,000 | 0.1, 0.5, 1e-6 | 1 | 1 | nothing |
| 50,000 | 1, 0.5, 0 | 1 | **2**, for the factor's error | nothing |
| 50,000 | 0.1, 1, 0 | 1 | 1 | the forms |
| 50,000 | 0.02, 1.5, 0 | 1 | 1 | the forms |
| 50,000 | 0.1, 1.5, 1e-4 | 2 | 1 | the forms |
| 50,000 | 0.1, 1.5, 1e-5 | 2 | 1 | the forms, and the finest level |
| 50,000 | 1, 1.5, 1e-5 | 2 | 2 | everything |
| 50,000 | 0.1, 2.5, 1e-6 | 2 | **3**, for the factor's error | the forms, and three levels |
| 150,000 | 0.1, 0.5, 1e-6 | 1 | 1 | nothing |
| 150,000 | 1, 0.5, 0 | 1 | **2**, for the factor's error | nothing |

Measuring is not free. With the forms taken once and on a quieter machine, the third case took 18 core-seconds against 11, and they are now taken twice.

At 800,000 sites the medium and cities cases pass at once with nothing measured again; rounding takes 10% and 4% of the tolerance. The strong case was
drawn with a log-likelihood of -0.007 a site, and its first attempt failed on both the factor and the rounding. Of 19 cases at 50,000 sites, 16 of them drawn, one was measured again.

**What is weak.** With the far field the data's term is linear in `n`, but its worst case still charges about 10,000 entries a site, and passes half of the tolerance
where the mean diagonal of `Q` is some 2,000 times the log-likelihood a site. The forms are then the only cure, at 10 ns a pair: about 3,000 core-seconds at
800,000 sites, which the forecast does not know of. Measuring the far field's own pairs would be linear, but needs its nodes in double-double.

Without a nugget the far field has a second trouble. Its rounding reaches `z` through the largest eigenvalue of `Q`, which the closest pair sets. At smoothness 1 that was
4 times the tolerance, however fine the interpolation. So such models started with the product by every entry, up to 200,000 sites, until [a better bound](sampling.md#the-terms-that-bound-next).

## The last attempt

If all double fails its check or a pivot, the whole factor is made in double-double, with the same three sweeps and the same bound. One kernel does all
of it: a panel times a vector, with Ogita, Rump and Oishi's `Dot2`. A tile is 64 whole rows, so the graph is a wavefront of five classes, and survives
a lost node like any other. The sum of the log-likelihood's terms is in double-double in every method, so a value near zero loses nothing there.

It is not tried above 10,000 sites, nor for a family without a precise form, nor for a gradient. A squared pivot below 1e-24 of the diagonal fails.

A whole evaluation that ends this way took 2 core-seconds at 2,000 sites, and 25 at 6,000.

`pytest tests/test_accuracy.py -s --cases 1000 --hostile 1000 --case-seed fresh`, against the exact values, at 18d72bd and 82b99be. A full disk stopped three of the
four runs, and they were made again with their seeds. **All pass the rule on refusals,** which most such runs [had failed](../runs/accuracy.md).

| 1,000 cases | seed | method asked | wrong | worst error | error / bound | refused | refused at 45aa4ee, on other seeds |
|---|---|---|---|---|---|---|---|
| varied | 115496224 | cholesky | 0 | 4.6e-10 | 0.66 | 9 | 57 |
| varied | 3240316046 | multiscale | 0 | 6.4e-10 | 0.39 | 14 | 57 |
| hostile | 788570563 | cholesky | 0 | 7.1e-10 | 0.998 | 63 | 201 |
| hostile | 1036561712 | multiscale | 0 | 1.7e-10 | 0.90 | 84 | 204 |

On the default 200 varied cases, fd1a3f4 refused 13 and 14 by the two methods, and this 4 and 5. A ratio near 1 is no near miss: the first check leaves out `z'z` and
charges just that.

## Wrong guesses

- I expected the rotations to need measuring in most evaluations. Their worst case was `k^1.5` roundoffs for order `k`, from the absolute values of an orthogonal
  matrix. But each partial sum is itself a product with part of that matrix, and so no larger than the square. That gives `k + sqrt(k)`, four times less.
- I expected measuring to move the answers. Where the regressions' worst case was 4 times the tolerance, their trace moved by 4e-5 of it. The worst case is
  that pessimistic on scattered sites; it is the price of assuming nothing.
- My first exact rotations rounded after each side, and kept ordinary entries. That left 9 roundoffs at the finest level, too many for a nugget of 1e-6.
