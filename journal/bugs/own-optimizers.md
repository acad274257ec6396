# Users' own optimizers stop short of the peak

> Noise of 2e-6 swamped differences over 1e-8. Near answers are now moved into line, within their bounds.

No log-likelihood was wrong. But at 2bd36ceb scipy's L-BFGS-B reported success 0.7 and 1.3 below the maximum at 2,000 sites, and 6 and 15 below it at 30,000.
Its default step is 1e-8, and answers so near each other scattered by 3e-8 and by 2e-6. Within `model.covariance.bounds`, 5 of 12 starts "converged" where they began.
An overflow in a line search ended R's BFGS, and R's socket workers took a local cluster for stopped.

## The noise

| Option | Why not, or why |
|---|---|
| Advise `precision="double"` | It needs 7 GiB at 30,000 sites. |
| The same probes and predictors for near points | Not built. Regressions in single and weights in fixed point still jump with the parameters. |
| Skip the evaluation, and bound the change | Not built. If `Σ'` lies between `(1 ± η)Σ`, the change is at most about `ηn`. With `|loglik|` near `n/4`, that allows `η` of about 1e-9, and a step of 1e-8 on a nugget of 0.05 has 2e-7. A bound of second order would rest on the gradient, whose own bound is an estimate and whose arithmetic has no test for faults. It would make such points nearly free, so it is still worth a try. |
| Smooth in each client | Written twice, and of no use over plain HTTP. |
| **Evaluate, check, and move the answer** | The proof is the triangle inequality (Lemma 66). An answer uses at most half of the promise, so there is room. |

The details each answer a way in which a simpler rule would fail. Most were reasoned out, and not measured.

- **The base is the nearest point,** and its saved answer is used. So the differences round a point are right whether or not that point was itself moved.
- **The change is a parabola's,** with Fisher's information. With a straight line, a Hessian by differences would silently be zero.
- **A move after a long step may use only a quarter of the promise.** The short steps that follow inherit it, and one of those that could not be moved would give a wild slope.
- **A move must be within the two answers' bounds.** Otherwise the prediction is worse than the answer, as it is where a small matrix is factored in double.
- **Only a step along one or two axes, or of under 1e-7, causes a gradient.** A simplex moves along all axes, so it pays nothing: the node keeps the fit's latest points, and reads the ledger only for a point that has neighbours.
  The first limit was 1e-5, which was too wide. An ordinary Nelder-Mead search then had its last 5 points smoothed. One whose nugget went to zero had 417, and took 798 evaluations, against 492 with the noise and 680 in all double.
  With 1e-7 the ordinary search has the bits that it had. The other still takes 741: its simplex collapses along all but the flat axis, and the noise used to end it early.
- **A variance counts as at least 1% of all variances.** Otherwise a step of 1e-8 from a nugget of 0 or 1e-6 would not be near. The cost is that a scan of very small nuggets finds a gradient that it cannot use.
- **The neighbours are saved with the request,** and the point waits for them as a batch's points wait for an anchor. So a batch has the bits of a loop, also after a loss. They are no part of the question, so a repeated idempotency key ignores them.
- **A gradient that nobody asked for never costs an answer.** If the evaluation is then refused, or would not fit, it starts again [by differences](#where-no-gradient-can-be-had), and at last without.
- **Gradients are moved too,** since TNC takes their differences over 1e-8.

A [review](../runs/review-of-own-optimizers.md) changed how neighbours are read, scans, Python's workers and the least range.

The cluster's own search submits by another way, and is untouched.

These are single runs with default settings and default differences, from (0.5, 0.1, 0.6, 0.1), on data simulated at (1, 0.05, 0.8, 0.05). *Peak* means no lower than the cluster's own fit, and the number counts evaluations.

| Optimizer | Sites | On logarithms | Within the bounds |
|---|---|---|---|
| L-BFGS-B | 2,000 | peak, 110; was 1.3 below | peak, 170; was 14 below, with the new bounds alone |
| L-BFGS-B | 30,000 | peak, 100 | peak, 250 |
| BFGS; CG | 2,000 | peak, 122; peak, 688, without success | |
| SLSQP | 2,000 | peak, 257 | peak, 153 |
| trust-constr | 2,000; 1,000 | peak, 305 | peak, 345 |
| TNC | 2,000 | 0.002 below, without success | 4.6 below, without success |
| R's `nlm`; `nlminb` | 2,000 | peak, 111; peak, 131 | |
| R's `nlminb` | 30,000 | peak, 172, converged; it used to report false convergence | |
| R's BFGS | 30,000 | peak, 292; it used to end in an error | |

### Where no gradient can be had

A node can hold a log-likelihood and not its gradient, and the answers then stayed noisy.

| Option | Why not, or why |
|---|---|
| Refuse such a short step | A simplex that has collapsed would end in an error |
| A gradient by the stepped parameter alone | It still needs more memory than the point |
| A secant along each step | Each difference would cost three evaluations, and the points round a base could share nothing |
| **A whole gradient by differences over 1e-3** | It has the same cost, nine attempts for four parameters, and the points share it as they share a true one |

The point's own evaluation makes those attempts, so the fit shows no further points (`likelihood/src/policy/differences.rs`). Nothing new is trusted, since the move is still added to the bound.
The one danger is to save the answer at another point. The node therefore compares the last attempt's parameters with the request's.
At 2,550 sites on a node of 256 MiB, a slope over 1e-8 is now within 1e-6 of that over 1e-4. The information was diagonal at first. [A review](../runs/review-of-differences.md) added its mixed terms, which makes 15 attempts for four parameters.

Fixed steps failed in two ways, both seen at 2,550 sites on that node:

| Point | At a30d9597 | Now |
|---|---|---|
| A smooth field with a nugget of 3e-6. Its step is 1e-5, since a variance counts as at least 1% of all | a slope of 3.10 for 7.59, with no sign. On a like field, L-BFGS-B reported success 0.33 below the peak | 7.55; the peak, within 2e-5 |
| Values near 0.001, with a shift of 0.0001. A step of 0.001 leaves the domain | the near point itself was refused as `invalid_input`, since a refusal while preparing did not reach the fallback | answered, with a slope of -95.55 for -95.42 |

| Option | Why not, or why |
|---|---|
| A thousandth of each value itself | A nugget of zero has no step, and a tiny one in a rough field measures only noise |
| Only turn away from a refused point | It was built first. But a refusal often means a pole nearby, and a parabola beside that gives a wrong slope in place of a noisy one |
| **Turn, and shorten each step over which the log-likelihood bends too much** | The second difference is known anyway. Points that stay are not evaluated again |

A shortened step costs two more attempts, one for each other parameter, and the point itself again. After four such rounds, or with refusals on both sides, the point is answered without smoothing.

## The bounds

They were the domain: up to 1e100, and down to a nugget of 0. With every parameter bounded, L-BFGS-B's first step goes to a corner. At an infinite value it takes a step of zero, and calls that convergence.
TNC scales by the bounds' width, and ended at 1e100 in every run. A finite stand-in for infinity would be a wrong number, so the bounds had to change.

The trial used a dense likelihood at 120 or 200 sites, with five kinds of data, two samples of each, and two starts. The table counts the runs of 20 that ended over 0.05 below the peak. `V` is the values' variance, and `D` the diameter.

| Variance, in `V` | Range, in `D` | Least smoothness | Nugget, in `V` | L-BFGS-B | SLSQP |
|---|---|---|---|---|---|
| the domain | | | | 4 | 6 |
| from 1e-3 | from 1e-4 | 0.05 | from 1e-6 | 4 | 5 |
| 1e-3 to 1e3 | 1e-4 to 100 | 0.05 | 1e-6 to 10 | 3 | 1 |
| from 1e-3 | `1/n` to 100 | 0.1 | 1e-6 to 4 | 0 | 3 |
| **1e-3 to 1e3** | **`1/n` to 100** | **0.1** | **1e-6 to 4** | **0** | **0** |

The first guess was that open upper ends would do, since L-BFGS-B then shortens its first step. They did not. A least nugget of 1e-8 also reached every peak, but passed through nearly singular matrices.
The price is that a peak can lie outside: a smooth field with no noise at all ends on the least nugget.

trust-constr steps outside its bounds unless they say `keep_feasible`, and gave up at the first infinity, 171 below the peak. So the list is also a `Bounds` that says so.

## What stays

- Within bounds, scipy's Powell searches each whole interval and ignores its current point. On the dense likelihood it reported success at no better than its start in 9 of 12 runs. Bounds tight enough to cut off real peaks still left 3 far off.
  TNC without a gradient uses up its 100 evaluations in raw units, on the dense likelihood too, and says so.
- In raw units, a range of 5,000 m beside a variance of 1 hardly moves under L-BFGS-B or SLSQP, with any bounds and with a dense likelihood too. The manual says to search on logarithms.
- At 30,000 sites with no nugget, a smoothness of 1.5 was answered in 5 s, and 10 was `not_positive_definite` at once, so that a search backs away. At 2.5 the whole factor is needed, which a small node refuses as `too_large`.
  That log-likelihood is finite, so minus infinity would be [a wrong number](../../tests/bugs/clients/clients_return_minus_infinity_for_a_finite_loglik.py). The error stays. The new bounds keep a search off a nugget of zero, though one of their corners was `too_large` too.
- A Python worker that makes a model of its own has a fit of its own, so differences that are spread over such workers are not smoothed.
