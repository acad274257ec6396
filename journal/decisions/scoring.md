# Fisher scoring

> A fit in two or three evaluations; intervals and tests.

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

It has [since been changed](whole-fits.md), and the table against GPBoost below has been measured again.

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

The null distributions of the tests have [their own entry](hypothesis-tests.md).

## Two tests that the change to scoring had weakened

- **Fixing parameters at their estimates finds the same peak.** This allowed 0.001 before scoring, and 0.01 after. A climb now stops when it
  predicts a gain below 0.002, so two climbs may rightly differ by that much, and at 0.001 the test fails with the smoothness fixed. The test now
  allows exactly that tolerance. Stopping later would cost whole evaluations, for estimates that are already within 0.06 standard errors.
- **A fit takes the same path on any CPU.** The former test compared first models, which now may differ, as the warm start uses the tile kernels.
  A takeover needs only that the same outcomes lead to the same models. `a_search_takes_the_same_path_on_any_cpu` records a search with its
  stencil, intervals and test. It replays that in a process with the portable kernels and with the C library's AVX2 and FMA functions turned off,
  and compares every model and the result exactly. No other architecture is tried.

## Results

All on a 32-core machine with a load of 50 to 100, so only counts and processor times mean anything.

**Fresh cases** (`bench/fits.py drawn-1001-0..99@3000`, 6f3b072). All 100 converged. The median is 2 evaluations, 95% take at most 4, and
the most is 5; fd1a3f4's median is 27. None ends more than 0.01 below fd1a3f4's maximum, and four end more than that above it. At this
size, by the whole factor, a fit takes a quarter of the processor time.

**Standard errors** (`bench/coverage.py`, `drawn-2-0..39@2000`). Of 156, the median is 0.9% from the dense one, and the worst 7.0%. Of 155 intervals at 95%,
ours cover 143, the dense ones 143, and the profile intervals 145.

**All of CO2** (6f3b072, with an intercept): 4 evaluations and 290 core-seconds, to the same maximum, -544282.344. The former search took 42
and 8,040, in another run on another machine. **With a zero mean it still does not finish.** The variance is then 10,000 times the nugget,
the multiscale bound sticks near 7e-9, and the first evaluation gives way to the whole factor.

**Against GPBoost** 1.8.0 (`bench/peer.py --threads 1`, 949ea8c). Core-seconds; *ahead* is in exact log-likelihood.

| Data | Smoothness | Evaluations | Cholla | GPBoost | Ahead |
|---|---|---|---|---|---|
| Heaton, 105,569 | estimated | 2 | 84 | stopped at 537 | |
| | 0.5 | 1 | 34 | 226 | 8.4 |
| Jason-3, 18,973 | estimated | 4 | 17 | 144 | 5.0 |
| | 0.5 | 3 | 11 | 15 | 2.9 |
| PM10, 23,230 | estimated | 7 | 18 | 15 | 13.5 |
| | 0.5 | 5 | 10 | 10 | 0.7 |
| Argo, 32,436 | estimated | 4 | 131 | 113 | 2,159 |
| | 0.5 | 2 | 48 | 34 | 0.1 |
| CO2, 209,631 | 0.5 | 4 | 209 | 206 | 2.4 |

The likelihood is always higher, but **the target of three times the speed is met in only three of these nine.** Argo's evaluations are dear, as
their first attempts fail, and each attempt computes the gradient before its check is known. NO2 was left out: its repeated rows drive the
nugget to its floor, where only the whole factor passes (two evaluations, 437 core-seconds at b01c52e).
