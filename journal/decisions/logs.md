# Models of logarithms

> A model of logarithms that answers in the value's units, with a fitted shift.

## The problem

Analysts model the logarithm of a concentration, and then ask about the concentration. We tried that in R on 3,000 of the NO₂ cells, with `log(value) ~ log_pop + log_dist`,
and predicted the other 21,263. `limit = 40` gave a chance of 0 everywhere, though 65% of those cells exceed 40. The exponentials of countries' means were 3 to 17% low.
Nothing warned of either. And PM10 in Germany has six zeros, so it has no plain logarithm at all.

## What each part gains

The transform, with the same 3,000 cells. Countries' means are weighted by `exp(log_pop - log_dist)`:

| | Before | With `transform = "log"` | The held-out cells |
|---|---|---|---|
| mean chance of exceeding 40 | 0 | 0.650 | 0.646 |
| France | 61.8 | 69.0 ± 1.0 | 71.0 |
| Spain | 58.5 | 64.3 ± 1.4 | 70.3 |
| Italy | 75.8 | 86.3 ± 1.2 | 88.1 |
| UK | 72.9 | 78.6 ± 0.7 | 78.3 |
| Germany | 72.6 | 75.5 ± 0.6 | 74.8 |

Spain is still 8.5% low, which is four standard errors. We guess that its cities have sharper peaks than one covariance for all of Europe allows, and have not checked that.

The shift, on PM10 with independent days and altitude in the mean:

| Model | Log-likelihood of the values |
|---|---|
| no transform | −74,906.8 |
| `log(value + 1)` | −69,069.4 |
| a fitted shift: 4.81 ± 0.18, with a profile interval of 4.48 to 5.16 | −68,520.1 |

What it costs, on 200,000 simulated sites in their stored form and three nodes of one thread. These are single runs on a busy machine, in core-seconds:

| | No transform | With it |
|---|---|---|
| an evaluation with its gradient | 82 | 85 |
| a fit | 144, in two evaluations | 205, in three |

Without a transform, that evaluation and its gradient have the bits that they had at ff42fc08.

## Decisions

**The shift is a parameter of the model, and the transform is no covariance.** So the optimizer's tests, intervals and errors take it as they take any other, and no method knows of it.

**No pass over the rows for a new shift.** The data's first vector used to be the residual of least squares, made once and stored. That residual changes with the shift. We weighed, without building them:

- A stored form for each shift. Every point of a fit would order the dataset again.
- Subtracting only a constant. The pilot would then take all that the covariates explain for misfit.
- Tables of `sum log(value + shift)` in the head. That needs an expansion with a proof, where the graph's own sums need none.

Instead the head has the sums of the mean's basis over 256 groups of like values, which give a rough fit at any shift. Any fit is valid. Nodes make pages of logarithms as they read them, and the graph sums the Jacobian.

**The slopes `1/(value + shift)` are solved for, as one more vector.** Their product with the solution alone would give the gradient. But merged stations, random effects and the bound would each need a case of their own, and the information needs the solve anyway.
One place took the number of the data's vectors to be one more than the mean's terms, and so read the slopes as a probe. Maps with a gradient then had bounds as large as their variances. The test against dense algebra found it.

**The information is split along the scale.** A larger shift mostly shrinks the logarithms. If their variance is `σ²`, only about a share `σ²` of the shift's information is its own, and the rest is that of the variances.
The probes estimate the latter to 5 or 10%. So an exact entry for the shift beside estimated ones would leave a difference that is mostly noise. The shared part is therefore estimated by the same probes.
For the same reason the search moves the variances with the shift, and takes central differences along that axis even at its bounds. We did not time a search without those two.

The rest of the shift's row comes from the data at hand. With a zero mean that did not fit, that gave matrices that were not positive definite. We first raised the diagonal until a tenth of it was left, which can triple a standard error.
Those entries have an expectation near zero, so now they are shrunk instead.

In 60 simulations of 300 sites, with a deviation of 0.5 in the logarithms, the shift's errors had a deviation of 1.1 standard errors, and 95% were within 1.96. With a deviation of 1.5 on 150 sites only 80% were, and with 4 on 100 sites 14%:
the shift is then a threshold that the least value alone decides. The profile interval covered 29 of 30 at 1.5. At 4 it covered only 11 of 20, and 11 of its ends were not found.

**REML has the whole Jacobian.** Scaling it by `(n − p)/n` would make it level off for a large shift, where ours falls by `p log(shift)`. But then `loglik` would not be the restricted likelihood of the logarithms plus one plain term, which anyone can check.
Tests by maximum likelihood compare the coefficients' covariance at two models, to see whether the mean absorbs the field. That took a change of shift for absorption, and warned of it on PM10. The covariance is now compared in like units.

**The bounds of the search.** With one least value, the likelihood's pole is too narrow to matter. With many ties there may be no peak at all, so the gap stays above half the data's resolution.

**The field is `exp(f) − shift`,** without the nugget. Then draws average to the mean, and limits and quantiles map directly. A measurement's mean is a little higher.

**What stays in the clients.** The cluster makes means, variances, draws, intervals, chances and regions' figures; a shell that has fetched the draws reduces them by the same code. Python's `exceedance` and `regions`, R's `cholla_regions`, and validation's scores work on a finished prediction, with no cluster,
and R's limit must allow for an offset. So each of those has its own lognormal case, and tests hold each against the definitions.

**A formula's transform is refused, and not undone.** A formula may hold any function, so it cannot be inverted in general, and its predictions are right on their own scale. Only limits and regions mislead.

## When the shift's standard error misleads

In 37 simulated fits, the error's share of the gap told the two cases apart. Where the logarithms' deviation was 0.5 it was 0.25 to 0.37, and every estimate was within two errors of the truth.
At deviations of 1.5, 0.05 and 4 it was 0.48 or more, with estimates up to 567 errors off. A fit withholds the error from 0.45. At first it only warned, and left the misleading number in the table. We first tried 0.25, which warned of nine sound fits in ten.
The threshold was chosen on those same fits.
