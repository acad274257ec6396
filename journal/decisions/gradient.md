# The gradient and Fisher's information

> The gradient and the information, from the factor that was checked.

**Problem.** A fit took 21 to 42 evaluations, since its search had only values to go by. The factor behind a checked value is far
better than a gradient needs. So the gradient should cost less than one more evaluation, by either method.

Below, `U` is the inverse factor, `U' Sigma U = I + F`, `w = U'v`, `x = Uw`, `D` is a derivative of `Sigma`, and `B = U'DU`. The check
already has `X = U [w G]`, for random probes `G`.

## What is computed

With `U` held as it is, the gradient is `(x'Dx - tr(U'DU)) / 2`. The regressions are not differentiated.

| Term | How | Where |
|---|---|---|
| `x'Dx`, and the mean's terms under REML | entries of the small matrix `X'DX` | the operator: the far field, or every entry |
| the trace over a block of regressions | the kernel of the check's own trace, on `D` | `multiscale/classes/traces.rs` |
| the trace over a tile factor | its inverse, tile by tile | `tiled/inverse.rs` |
| the information, `tr(B_i B_j) / 2` | the entries of `X'DX` between different probes | `queries/information.rs` |

Only the range and the shape need entries of their own. The nugget's `D` is the identity, and the variance's is `Sigma` less the
nugget. A fit asks only for its free parameters, so a fixed smoothness saves a derivative.

## Only a bilinear form, and no second solve

The first plan was to apply `U'` to every `DX`. That gives the information as the mean of `(B_i g).(B_j g)`, and lets `x` be corrected
by its residual `z`. But it repeats the second half of the check for each derivative: five task classes, and their traffic.

For two independent probes, the mean of `(g'B_i h)(g'B_j h)` is the same trace. Forty-six probes make a thousand pairs, and all are
entries of `X'DX`. So nothing is sent back or solved for. The first plan was not built, and the choice has two prices:

- **The bound is loose.** Without the correction the gradient is off by `z'Bw` more. That is of the same order as the trace's own error,
  but its bound is `|z| |Bw|`, as if two vectors in a hundred thousand dimensions were parallel.
- **Few large eigenvalues are estimated badly.** For a `B` of rank one, the estimate is the square of a chi-squared.

## Landmarks

`B` has low rank just where the standard errors are large: along the ridge of variance and range. But there a few hundred sites know
nearly all that the data know. The information of those *landmarks* is computed exactly, their share of `X'DX` is taken off, and only
the rest is left to the probes. `Sigma X` at the landmarks gives that share, and the check has it anyway.

| Landmarks; 18 cases by the whole factor, 30 probes | Worst standard error of a case: median | Most | Over 10% |
|---|---|---|---|
| 256 spread sites | 4.2% | 29.5% | 4 |
| and the 96 closest pairs (kept) | 1.3% | 5.6% | 0 |

I had expected the ridge to be the only such direction. The misses were a nugget of zero, or a range below the spacing, about which
only the closest pairs of sites tell. **What remains:** where noise dominates and the range is long, single sites are poor stand-ins
for local means. One such case of 912 sites was 49% to 61% off. The landmarks have [since been pooled](../bugs/scattered-information.md) into such means.

## The inverse of a tile factor

A trace from the probes would be off by a fifth of a standard error, so the inverse is needed. Takahashi's recurrence makes it from
`L` in one pass, but keeps all of it, in double: 40 GB at 100,000 sites, where the factor takes a few. So `U` is made instead, as
further rows of the same Cholesky factorization, and then `UU'`, a tile at a time, which is measured and dropped. All those products
have the form `AB'`, so the factor's precision rule and kernels serve unchanged, and far tiles of `U` vanish as those of `L` do. The rule
was not tuned for this. What it does is measured instead: for `Y = Sigma X`, an exact inverse `Q` gives `Y'QY = X'Y`.

## The bound

It is on `sqrt(e' inv(I) e)`, for the error `e`. The trace's part is `|F| / sqrt(2)` by Cauchy and Schwarz, with the measured defect
of the tile inverse added to `|F|`. The data's part is `|z| |Bw|`, with `|Bw|` from the probes, which fails with a chance below 1e-7.
It holds in the reported information, which is itself an estimate. Three things are **not** proved:

- Entries of a derivative were taken to be within 32 times the covariance's bound, which was measured for the Matérn only. That has [since been proved](paper.md#the-entries-of-a-derivative).
- The expansions at upper levels are a hundred times rougher for a derivative, and their error in the traces is not in the bound.
- The traces have no second witness against a flipped bit, as the log-likelihood has.

**A wrong guess:** that any factor which passes the check gives 0.01 standard errors. Far from the maximum the log-likelihood is huge,
so its tolerance is wide, and the whitened data are large too. One case was 0.016 off. A request for the gradient now tightens the budget
by the misfit (`policy/budget.rs`), which leaves it alone near a maximum.

## Results

`pytest -s tests/test_gradient.py --gradient-cases 350 --case-seed 1002`, at 949ea8c: 300 to 1,100 sites, with and without a mean and REML.
Of the 350, 18 were refused, and 15 were too small or had no standard errors. Errors are in standard errors.

| Method | Cases | Over the bound | Over 0.01 | Median bound | Worst standard error of a case: median | Over 10% |
|---|---|---|---|---|---|---|
| whole factor | 88 | 0 | 0 | 2e-5 | 1.8% | 1 (12%) |
| multiscale | 229 | 0 | **3** | 6e-3 | 1.3% | 2 (at most 48%) |

The three were 0.014, 0.096 and 0.44 off, at points where the gradient itself is 900, two million and ten million standard errors long.
The test now allows 1e-4 of that length. The cause was a limit on how far the gradient may tighten the budget. That limit has since been
lifted for small data, and these cases were not run again. Above 1,200 sites it stands, so such points can still be more than 0.01 off. On large data the bound is 0.2 to 0.3, and no dense gradient was compared there.

Before the far field, the gradient added 65% to an evaluation of 100,000 sites, and 68% on Argo. By the whole factor it added about 130%
at 9,000 sites. Its cost by the whole factor on a large solid cloud was not measured.
