# The optimizer

**Problem.** An evaluation at full size takes minutes of a cluster, so the number of evaluations is all that matters.
There are no gradients. The search must survive refused points and the loss of the node that runs it.

## Which optimizer, in which coordinates

The variance is profiled out, which leaves three dimensions. Each candidate was driven from a throwaway NumPy script
with a dense likelihood, on ten datasets of 1,200 sites: the three benchmark cases, a smooth field, a field without a
nugget, and samples of the three real sets (centred; Argo and CO2 also as they are). Radius 0.5 down to 1e-3, at most
150 evaluations. A miss ends more than 0.01 below the best that any candidate found.

| Crate, interpolation points | Third coordinate | Evaluations, all ten | Misses |
|---|---|---|---|
| `cobyla` 1.0 | log(nugget / variance) | 1,362 | 6 |
| `basin` 4.1 BOBYQA, 7 | the same | 731 | 1 |
| `basin`, 10 | the same | 869 | 2 |
| `bobyqa` 0.3, 7 | the same | 740 | 1 |
| `bobyqa`, 10 | the same | 660 | 1 |
| `bobyqa`, 10 | log(noise + 1e-4) | 599 | 0 |
| `bobyqa`, 10 | log(noise + 0.1) | 518 | 0 |
| `bobyqa`, 7 | the same | 657 | 1 |
| `basin`, 10 | the same | 736 | 1 |
| `bobyqa`, 10 | the same, smoothness weighted twice | 505 | 0 |

*Noise* is the nugget over the field's spectral density at the sites' spacing. I expected it to straighten the ridge
and speed up every case. It did not: on the benchmark cases it is no better, and sometimes worse (strong: 47 against 42).
What it cures is a nugget near zero, where the plain logarithm crawls across a plateau: 28 evaluations against 150
without a nugget, and NO2 found instead of missed by 0.42. The offset does most of that, and needs the noise's scale to
mean the same on every dataset.

With 7 points the two BOBYQA crates take nearly the same path. With the full quadratic model of 10, `bobyqa` wins,
probably because its `prima_parity = false` avoids needless rescues.

A second round at 2,500 sites set the constants: 599 evaluations and one miss with the plain logarithm; **462** with the
density at two spacings, offset 0.1, weight 2 and radius 0.5; 488 with weight 1; 504 with radius 1; 500 at three
spacings; 481 with offset 0.3. Those last differences are within luck.

## Replay instead of state

The crate wants a callback, and a fit must outlive its node. So each step reruns BOBYQA from its start over the known
values and halts it at the first unknown point. That is quadratic in at most 1,000 cheap steps, and leaves nothing to
save but the evaluations, which the ledger has anyway. The first seven points depend on no value and run side by side.

## Refusals and log-likelihoods near zero

- A refused point costs a little more than the worst of the last seven. The crate would otherwise use 1e30, which no
  quadratic model survives.
- The profile follows from an evaluation at any variance. When the best log-likelihood is within n/2 of zero, where a
  relative tolerance is dear, trials use 20 times the best variance. A point refused as inaccurate is tried once more
  that way. The last evaluation is always at the estimates themselves; if it is refused, the fit reports the rescaled
  value and says that it is not vouched for.
- **A mistake:** the first version reported `converged` whenever BOBYQA did. On noiseless data (a sum of sines, a
  constant) it had only shrunk against a wall of refusals. A refusal beside the estimate now means not converged.

## Results

`pytest -s tests/test_fit.py --data FOLDER`, 5,000 sites, against SciPy's COBYQA on a dense likelihood. The real sets
are random samples, centred, without repeated rows.

| Data | SciPy | `cholla fit` | Evaluations |
|---|---|---|---|
| cities, simulated | -2855.25870 | -2855.25870 | 44 |
| Argo temperature | -9452.37136 | -9452.37136 | 56 |
| CO2 | -13059.08618 | -13059.08618 | 81 |
| NO2 | -15899.11016 | -15899.11016 | 42 |

The first 5,000 rows as they are end on a bound in two of the three sets, and the fit says so. NO2
repeats rows, so the nugget falls to its floor of 1e-8 of the variance. CO2 has mean 375, and the range runs away:

| Range allowed, in diameters | 100 | 1e6 (kept) | 1e12 |
|---|---|---|---|
| Log-likelihood | -12561.45 | -12532.48 | -12526.35 |
| Evaluations | 70 | 97 | 142 |

The cure for that is an intercept, not a wider bound.
