# Trimming a whole fit's start and its gradient

> The driver seeks neighbours while its crew works; a derivative's bands are announced together. Each gains a few hundredths of a fit.

**Problem.** A whole fit of 800,000 sites on 42 machines took 3.7 s in the client, 3.5 s for its warm start, 8.8 s for a first point with its gradient, and 2.5 s for the last.
We profiled the second and the third, on a crowded machine. No change here moves a bit of any answer.

## The warm start

On four local nodes, the driver spent 0.4 s on the data's scales, 0.75 s on the order, 0.7 s on the blocks' neighbours and 0.55 s on tables of the covariance. No helper can take any of that.

| Change | Before | After |
|---|---|---|
| While errands are out, the driver seeks the neighbours that its last pass will want. It takes up errands only after that. Seconds from the start of the search to its end, for `cities` on four local nodes | 5.47, 5.10, 4.44 | 5.46, 4.48, 3.93 |
| A table is sealed as one run of bytes. Milliseconds for a model's tables with two derivatives | 3.42, 3.15, 2.67 | 2.90, 2.27, 2.53 |

The first row has the second change too, which is about 0.02 s of it. Its best case is the whole 0.7 s. With an anisotropy or in time the neighbours depend on the model, so nothing is sought ahead.

## A first point with its gradient

On the modelled gang, 204,800 sites on ten nodes take about 41 core-seconds, of which the gradient has 12. The traces have 6.2 of those, a third at the finest level. The derivatives' bands have about 2.5, and their forms 3.

Those bands were announced and pulled one at a time, and took half of the point's parcels. A node now announces a level of them together. Both programs ran at once on one core:

| | Parcels: before | after | Modelled seconds: before | after |
|---|---|---|---|---|
| `rings` | 4,927 | 2,537 | 5.36 | 5.20 |
| `sphere` | 3,475 | 1,804 | 5.88 | 5.73 |
| `strong` | 4,425 | 2,696 | 8.15 | **8.27** |

## What lost

- **Leaving the finest traces for last,** after the forms, so that more can be lent (`46ff7251`). Four runs gained 5%, 0, 0.6% and -0.6%. The last node had lent them all already, and was still busy with its forms, which cannot be lent.

## Not built

All these figures are estimates.

- *Standing orders for the derivatives' bands.* Their owner would have to guess what is read, and the further bytes would cost what the parcels do.
- *An adjoint pass at level 1* would spare about a fortieth of the point. The bands would still need their pairs.
- *Touching a member's memory during the warm start.* Fresh pages were a sixth of a modelled first point, so that might spare 0.4 s on new nodes. It would hold memory for a gang that is only a guess.
- *The regressions' own arithmetic.* Factors, weights and traces are 8% of these two points on `medium`, and already run [near the peak](regression-kernels.md).
