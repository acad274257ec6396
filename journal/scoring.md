# Fisher scoring

**Problem.** The [former search](optimizer.md) took about 27 evaluations, twelve of them for standard errors, and most of the rest to be
sure of a maximum that it had already found. With the [gradient](gradient.md), each evaluation says how much is left to gain.

## The climb

Each step maximizes a quadratic model within the bounds and a trust region, by the active-set method. So a parameter on a bound needs no
case of its own. The climb ends when the model predicts a gain below 0.002. The scale of the matrix is never searched for: each evaluation
is moved to its best multiple, in closed form.

These were tried in turn. *Drawn* is `bench/fits.py drawn-1-0..99@3000`, the set that was tuned on.

| Change | Drawn: mean, most | What showed the need |
|---|---|---|
| the former coordinates; curvature scaled along the last step (b01c52e) | 2.36, 11 | |
| the amplitude where noise drowns the field (64cf581) | 2.24, 11 | A smooth field crept along its ridge. Its density at the sites' spacing is far below the noise, and is not what the data pin down |
| BFGS updates from the last five gradients (8065b02) | 2.42, 16; one did not converge | On Jason-3's winds, Fisher's information is far from the true curvature, and the steps went to and fro: 13 evaluations. With this and the row above, 3 |
| the nugget's offset from the information | 2.28, 14 | With repeated sites the nugget is known to 3%, and steps of the amplitude dragged it along a curve |
| a second setback goes back to plain scoring (6f3b072) | **2.06, 8** | A bug: the climb backtracked along a line that did not ascend, and gave up |

The nugget's coordinate is `log(nugget + offset)`, with `nugget + offset = tr Q / tr Q^2` for the inverse matrix `Q`. Both traces come with
the gradient. With repeated sites that is the plain logarithm, and with a nugget too small to see it is linear, so that zero is one step away.
A constant that had been tuned is gone. As before, "zero" is 1e-8 of the variance.

The former search is removed. It never took fewer evaluations, and its maximum was never more than 0.01 higher.

## Near zero

The tolerance is relative, so a log-likelihood near zero is dear. Where it is expected within a quarter of `n`, the search evaluates a
quarter of the matrix, which lowers it by `0.8 n`, and scales the result back. The former search used twenty times the matrix. That
multiplies the quadratic form's error by twenty on the way back, so it needed a last evaluation at the estimates, which was the slow one.
Going down, no error grows. **The price:** within about a tenth of `n` of zero, the fit's own `loglik` may be vouched for to less than
1e-8 of itself. The fit then says so, with the absolute bound. Every evaluation keeps the promise.

## The warm start

The same climb runs first on the block Vecchia likelihood, which now has its own gradient and information: on 192 blocks, and then for at
most six steps on up to 8,192. It runs on all threads of one node. It is not spread over nodes, since it is now a small part of a fit.

It used to be in plain arithmetic, so that a node that took over would find the same start to the bit. Now that node reads the first
model from the ledger. So the warm start may use the tile kernels, and is not repeated.

Its weak case is few stations with many repeats, where a block's neighbours are all at one or two stations. PM10 starts 15 below its maximum.

## Intervals and tests

An end of a profile interval is the extreme value of its parameter over the models that reach a floor. Each step solves that for the
quadratic model, so no profile is maximized on its own, and all ends run side by side. Four intervals take about 21 evaluations in all.

The first version lost 14 of 480 ends (`drawn-2-0..59@2000`). It went to and fro, as the variance is itself curved in the coordinates. With
a trust region, the secant taken on the Lagrangian and the second row above, it lost one.

## Results

RESULTS
