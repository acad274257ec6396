# A mean inside the checked likelihood

> Covariates and prediction under the same check.

**Problem.** CO2 is 375 ± 4. With a zero mean its fit explains the offset by a runaway range
([optimizer](optimizer.md)). A mean `X b` has to be estimated under `inv(Sigma)`, and the likelihood at that estimate
has to keep the 1e-8 promise, although the quadratic form is then a small difference of large numbers.

## Design

The covariates are more right-hand sides in the three sweeps, beside the values and the same probes. Each scalar
of the [check](check.md) becomes a Gram matrix. Not tried: one evaluation for each column, which factors `p + 1`
times, and estimating `b` first and checking afterwards, which needs two more sweeps.

**Cancellation is removed before the sweeps.** The likelihood depends on `X` only through its span, and on `v` only
modulo that span. So `X` becomes an orthonormal `Q = X T`, and `v` its least-squares residual `r = v - X b0`.
Gram-Schmidt works on the weights `T` and `b0`, and each vector is then made afresh from the raw columns in doubled
precision. However poor the weights, every entry is one rounding from an exact member of the right span. Updating the
vectors in place would leave errors of the size of a rounding of 375. A test adds 2^43 + 2^30 × year to the values and
2^26 to the years, and gets the unshifted likelihood within its bound. A column whose weights magnify the raw columns
by 1e8 is refused as collinear.

**The bound.** The sweeps are linear, so the zero-mean analysis holds for any combination of the vectors. Take the
combinations that make the measured Gram matrix `diag(q, I)`: the fitted residual, index 0, and a basis of the mean's
terms. The true matrix differs from that by `D`, with

    |D_ab| <= |z_a| |z_b| / (1 - |F|) + damage_ab + rounding_ab

`damage` and `rounding` are the zero-mean terms made bilinear. In `rounding`, one factor is the length that the
combination would have if nothing in it cancelled, because roundings do not cancel; it also covers the one rounding in
`Q` and `r`. Let `k` and `h` be the Frobenius norms of these bounds over `D_0a` and `D_ab`, `a, b > 0`. The true
quadratic form is a Schur complement, so for `h < 1/2`

    |quadratic - q|         <= |D_00| + k^2 / (1 - h)
    each coefficient's error <= k / (1 - h) standard errors
    REML's determinant      <= sum |D_aa| + h^2 / (2 (1 - h))

REML includes `-logdet(X'X)`, which makes it independent of the covariates' units. Packages that leave this out differ
by a constant.

**A wrong guess.** `damage` is the lesser of `|w'z|` and a bound from the probes, and I carried that over to every
pair. The bit-flip test then failed, for bit 36 of a covariate's row in the last sweep. Damage can cancel the true
`w'z`, and so hide in it. Pairs with a covariate now use the probes' bound alone. The residual's own pair keeps the
zero-mean rule. There the same gap is covered by the slack in the trace term in every test, but not by proof.

## Measured

A shared 32-core Xeon at a load near 40, so times are rough.

| zero mean, 8,000 sites, simulator, best of 4 | before | after | `loglik` | bound |
|---|---|---|---|---|
| medium | 1.27 s | 0.89 s | same bits | same bits |
| strong | 1.19 s | 1.10 s | same bits | last bit differs |
| cities | 0.93 s | 0.93 s | same bits | same bits |

| `cholla loglik --threads 6` | task seconds | bound | off all-double by |
|---|---|---|---|
| log NO2, 24,263 sites, zero mean | 23.5 (the first run) | 1.1e-9 | |
| with an intercept | 14.0 | 1.2e-9 | |
| and two covariates, REML | 14.3 | 9.8e-10 | 6.8e-13 |
| every 13th row of CO2, intercept and latitude, REML | | 1.9e-9 | 8.3e-11 |

All passed at the first attempt. CO2's intercept, 375.56 ± 0.23, was 3e-12 from the all-double one.

## Standard errors of the covariance parameters

Variance and range lie on a ridge whose two curvatures differ by a factor of about `n`, so differences in the
parameters themselves would bury the flat direction in truncation error. We take central differences of the profile
likelihood in the search's coordinates, with a step of 0.03 (the only one tried), and apply the delta method. The
profiled scale adds a relative variance of `2/n` in closed form. That is 12 evaluations in one batch, not 20. An axis
within a step of its bound is held there and not reported. On 400 sites, against a dense Hessian in the raw parameters:

| | variance | range | smoothness | nugget |
|---|---|---|---|---|
| Cholla | 3.5374 | 0.04347 | 0.4672 | 0.15677 |
| NumPy | 3.5345 | 0.04353 | 0.4679 | 0.15682 |

These are asymptotic, and the evaluations' bounds do not vouch for them.

## Repeated rows

On the NO2 file as published, the fit was still climbing after 47 evaluations and eight minutes, with the nugget down
from 4.5 to 0.003. All its 553 repeated sites repeat their value, so the likelihood has no maximum. We do not drop rows
unasked; `cholla fit` now says this before it starts.
