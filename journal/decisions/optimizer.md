# The optimizer

> The former search, without gradients.

This is the search up to commit fd1a3f4. [Fisher scoring](scoring.md) has replaced it, and kept its warm start and its replay.

**Problem.** An evaluation at full size is dear (minutes of a cluster, when this was decided), so the number of evaluations is all that matters.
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

## A rehearsal

**Problem.** The start was a guess (a fifteenth of the diameter, smoothness 0.7), and BOBYQA spent 30 to 90 evaluations finding
the peak and learning its shape. Its detours were also the dearest points: very smooth fields with little noise.

**What is done.** The driver first runs the same search on a block Vecchia likelihood: blocks of 32 sites, coarse to fine, each
given 64 near, 32 coarse and 16 coarser earlier sites; 384 blocks at first, then up to 8,192. Its peak is the start. Its curvature
gives the units, so the exact likelihood is nearly a round bowl, with radii from 2 down to 0.05 standard errors. If the first seven
points show that bowl, a diagonal model will do. If not, the model is the full one and the last radius a quarter as long.

`cholla fit --no-standard-errors`, with an intercept, on random samples; simulated with seed 1. Evaluations before and after:

| Sites | medium | strong | cities | Argo | NO2 | CO2 | CO2, zero mean |
|---|---|---|---|---|---|---|---|
| 2,000 | 31, 15 | 38, 16 | 38, 14 | 55, 16 | 47, 14 | 63, 21 | 150 (not converged), 25 |
| 8,000 | 33, 15 | 45, 15 | 49, 15 | 59, 16 | 45, 14 | 90, 18 | 79, 18 |
| 25,000 | 41, 15 | 59, 17 | 44, 15 | 59, 16 | | | |

The maxima agree to 0.0005. Standard errors take 12 more, and are now nearly half of a fit. On 2,000 sites nothing is gained in
time: the rehearsal costs what it saves. The table predates the last item below; five of its cases run again took 16, 18, 16, 14
and 15 where they had taken 18, 18, 16, 14 and 15.

**What was tried**, at 2,000 sites unless it says otherwise:

| | Evaluations, seven cases | Worst miss |
|---|---|---|
| radius 1 to 0.05, diagonal model | 115 | 0.008 |
| 1 to 0.1 | 92 | 0.017 |
| 2 to 0.1 | 117 | 0.0004 |
| 2 to 0.05 (kept) | 119 | 0.0001 |
| 1 to 0.05, full model | 134 | 0.0001 |

- Those had 40, 16 and 8 neighbours. Noise hides the long scales from near neighbours, and CO2 at 8,000 sites took 22 to 28
  evaluations with them, 19 with 32, 32, 32, and 17 with 64, 32, 16. With a zero mean at 2,000 it went the other way: 15 to 19, 28, 26.
- **A wrong guess:** that measuring the noise at the scale where it drowns the field would straighten CO2's ridge. It took 27 or 28
  evaluations at 8,000 sites against 22, and was dropped.
- **A false convergence.** Rehearsed on *other* data, as a test now does, the search stalled on a ridge and said that it had converged. So one
  that has moved a whole unit of the space and gained 8 goes on from there as if there had been no rehearsal.
- **The tile kernels cannot be used.** With them the start differed in the eighth digit between the portable and the AVX2 family, so a node
  that took over would have repeated every evaluation. The rehearsal uses a small Cholesky in plain arithmetic, and sums its terms in one order.
- **One small Cholesky, not two.** The simulator had another, and a seed must go on naming the same data, so its order of sums was kept. Taken
  a column at a time, the rows no longer wait for each other: 91 against the rehearsal's 100 microseconds at order 144 (best of 300, twice), and 11.8 to 13.0
  against 13.3 to 13.6 core-seconds to simulate 200,000 sites. Four simulated files kept every byte. A fit of 5,000 sites took the same 15 evaluations, and
  its range moved in the sixth digit.
- **The trial's variance.** Any variance gives the same profile, but not at the same price. At an eighth of its best variance, one
  point of CO2 with a zero mean took five attempts and the whole factor (14.7 core-seconds). Trials now keep the nugget plus the
  field's density at the sites' spacing as they are at the best point. That point then took two attempts and 3.7 core-seconds.

## All of CO2

`cholla fit co2_airs.csv.gz --nodes 1 --threads 16`, 209,631 sites, on a 32-core machine with a load of 25 to 40. **It converged in 10 minutes
2 seconds** (134 core-minutes) and 42 evaluations, 12 of them for the standard errors. The first came after 46 s, rehearsal included, and was
3.0 below the maximum of -544282.344. This too was before trials chose their variance.

| intercept | variance | range | smoothness | nugget |
|---|---|---|---|---|
| 375.6 ± 0.6 | 3.3 ± 0.7 | 3,000 ± 830 km | 0.508 ± 0.036 | 10.25 ± 0.03 |

By the 15th evaluation it was within 0.01 of the maximum, and the search took 14 more to be sure of that. A rule that stops on the gain that
the model predicts, and not on the radius, might save those; it has not been tried.

**With `--no-intercept` it did not finish.** The mean of 375 must then be explained by a variance of about 140,000 and a range of 2e8 km.
The start took 25 s by the multiscale method, with a bound of 4.9e-9 and a profile of -544291.6. The next two points (variance 342,676, range
5.79e8, smoothness 0.480; and 272,139, 2.08e8, 0.506; both with nugget 10.25) fell back to the whole factor, and were still running when the fit was stopped
after six minutes. On 8,000 of the sites the same model converges in 16 evaluations.
