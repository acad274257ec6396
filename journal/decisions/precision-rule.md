# The precision rule and its budget

> From the tolerance to the precision of each strip. It concerns the whole tile factor.

**Problem.** The study's thresholds were set by hand for one matrix. The product must derive them before it knows the
log-likelihood, and a miss doubles the time.

## From the tolerance to a tile

With `E = Sigma - L L'` made of unrelated errors, `E |F|^2 = sum E_ij^2 d_i d_j`, where `d` is the diagonal of
`inv(Sigma)`. The check passes if `2.31 |F| <= 5e-9 |loglik|`. So each of the `T^2` tiles may be off by

    budget = 1.4 * 2.2e-9 |loglik| / (mean(d) T)

The 1.4 is fitted, not derived: without it the bound was seldom half of the tolerance. The tables below were taken before it,
and with the earlier check of 63 probes.

Both unknowns come from a *pilot*: up to 48 blocks of 64 neighbouring sites, factored on their own. At 25,600 sites it
guessed a log-likelihood per site of -0.41, -0.20 and -0.46 for true values of -0.38, -0.17 and -0.44. It is shaded
towards zero, and no lower than 0.02 a site. A retry scales the budget by what the check measured.

**Not learning from a fit's earlier evaluations** is deliberate. It would make the factor's bits depend on history, and
there is little to gain: under the twelve-analyst load most runs had no second attempt (the worst had 5.2%), and
tripling the budget saves only a fifth of the costly updates.

## Strips, not tiles

A coarse tile covers much of the map, and only some of its columns are near any two fine tiles. So norms are announced
for each strip of 32 columns, and one update can be double in one strip and skipped in the next. The kernels lose little on short
strips (89 against 110 Gflop/s, cold, on EPYC).

## The shares

Five kinds of error share the budget. Each was loosened threefold on its own (medium, 20,000 sites; updates in % of all):

| Loosened | Bound | double | single | 16-bit |
|---|---|---|---|---|
| nothing | 5.9e-10 | 1.72 | 2.33 | 6.09 |
| rounding in single | 9.1e-10 | 1.46 | 2.59 | 6.09 |
| rounding in 16 bits | 8.4e-10 | 1.72 | 1.83 | 6.58 |
| skipping a strip | 9.7e-10 | 1.72 | 2.35 | 5.00 |
| dropping a tile | 1.2e-9 | 1.61 | 2.17 | 5.50 |
| the format a tile is kept in | 6.1e-10 | 1.71 | 2.32 | 6.09 |
| all | 1.7e-9 | 1.36 | 1.95 | 4.97 |

The constants in `rule.rs` make the work saved for each unit of squared error about equal. Cities and a smoother
field gave the same picture. With them the bound was 0.5e-9 to 3.0e-9 on 20 varied cases and the three real sets, against
the 5e-9 allowed.

*Wrong guesses.* I kept coarse columns in wider formats, since their readers multiply them by larger tiles; removing
that changed the bound by nothing. And single precision, not half, made most of the error at first: its sums round too.

*Where it gains least.* A smooth field under a nugget (smoothness 2.5, nugget 0.05) is not screened by coarse sites:
71% of updates ran, against 10%. That matrix is of low rank, not sparse.
