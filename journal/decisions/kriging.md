# Kriging as one more sweep

> Covariates and prediction under the same check.

This is now the route for up to 4,096 listed sites under the whole factor. All others take [that of maps](maps.md).

**Problem.** A map needs, for each new site with covariances `c`, the mean `c' inv(Sigma) v` and the variance
`sill - c' inv(Sigma) c`. The variance takes a triangular solve for each site, with a factor that is spread over the
gang and is only approximate.

## Design

A prediction is an evaluation with new sites. It gets the queue, the idempotency keys, the retries and the recovery
from a lost node with no code of its own. After the check, batches of 128 sites go through a fourth sweep, `L W = C`,
in double. One tile for each batch then adds up `|W|^2`, `C'X` and `W'Z`.

An evaluation takes at most 4,096 sites, which keeps its request under the ledger's 1 MiB even with 24 covariates.
With more, the clients send fewer sites at a time.
The sites are kept only while it runs; its record has their digest. Each chunk factors the matrix again.

Considered, and not built:
- *New sites as extra rows of the factor.* They would get low precision and vanishing tiles, and so be several times
  cheaper. But the check does not cover those rows, and we could state no accuracy.
- *Keeping the factor between evaluations.* That saves the refactoring, and needs leases on memory across losses.

## Accuracy

With `F`, `x` and `z` as in the [check](check.md):
- The mean is `c'x - W'z`, which is off by at most `|W| |z| |F| / (1 - |F|)`: second order.
- `|W|^2` is off by at most `|W|^2 |F| / (1 - |F|)`: first order. So the error budget is capped for predictions, and
  the attempt is repeated more tightly unless every variance is good to 1e-4 of the scaled matrix's unit diagonal.
- `W` is checked by the probes that are there anyway: `c' inv(L)' g` must equal `W'g`.
- Roundings of the matrix's entries are magnified by the kriging weights, which we bound by `|W|` times the root of
  the probes' estimate of the trace of `inv(Sigma)`. This is what limits the bounds in double.
- The coefficients' share uses the bounds of the [mean model](mean-model.md).

| largest absolute | error of a mean | its bound | error of a variance | its bound |
|---|---|---|---|---|
| 1,500 sites, variance 16, mixed, against NumPy | 8.0e-13 | 1.8e-9 | 2.1e-8 | 4.7e-5 |
| the same in double | 8.0e-13 | 1.8e-9 | 3.8e-14 | 7.0e-9 |
| zero mean, mixed, against scikit-learn | 4.1e-13 | 2.1e-9 | 2.2e-8 | 3.8e-5 |
| CO2, 16,125 sites, variance 4, mixed against double | 4.4e-12 | 4.6e-9 | 4.7e-7 | 1.3e-4 |

The bounds are hundreds of times the errors or more, chiefly because `|F|` is a Frobenius norm.

**What the bit-flip test found.** Kriging reads the blocks of `Z` after the check has measured them, so damage to a
stored block gave an answer outside its bounds, unnoticed. A block's sums now carry its checksum, and kriging compares.

## Cost

`cholla predict --threads 6` on 24,263 NO2 sites and a grid of 8,000 points took 14.9 s on a busy 32-core Xeon. `W`
is dense and is kept until the run ends, at 8 bytes for each pair of an old and a new site, and as much again for each
column of the grid of nodes. Answers stay in the ledger, at about 40 bytes a site. Nothing larger was measured.
