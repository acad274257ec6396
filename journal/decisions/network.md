# Stations over time

> Stations over time by a checked Kalman filter.

Times are core-seconds from single runs on a busy machine, with the `quick` profile. They vary by up to half with its load.

## The problem

On `pm10_germany`, `spacetime` with effects took 113 to fit, and later 56, and filled gaps to 4.78 µg/m³. A study in NumPy had found that a separable field, a static field, and each site's level and drift reach 4.08:

| Model, on 23,230 rows | Log-likelihood | RMSE, station out | RMSE, row out |
|---|---|---|---|
| independent days, with altitude | −74,907 | 5.51 | 5.50 |
| separable alone | −71,583 | 6.29 | 4.29 |
| with effects, on shifted logarithms | −63,708 | 6.39 | 4.10 |
| and a drift | −63,234 | 6.42 | 4.08 |
| and a static field, and altitude: `network` | −63,191 | 5.58 | 4.08 |

That covariance is no function of a distance, so neither method could factor it. The program now finds the same maximum, in 6 core-seconds: 2 for the start, and ten exact evaluations on two climbs.
Its RMSEs are 5.585 and 4.082, and 65 of 69 held-out annual means are covered. An annual map of 4,941 cells by 365 days, with the days over 50, takes 16 and 1.4 GB.

## A Kalman filter, checked as a factor

| Option | Verdict |
|---|---|
| a Kalman filter, whose state has three numbers a station | any gaps, times, noises and nuggets; `70 S²` flops a row with the gradient. Chosen |
| eigenvectors in space and in time, with the gaps as a dense correction | no noise by row, no `nugget_by` and no uneven times. See below for where it would win |
| a bound from the filter's backward error | needs the backward pass even without a gradient, and sees no flipped bit. The usual probes cost `25/S` of the filter's flops |

The filter's two stored matrices define a triangular map whatever their values (Lemma 49). So the mean, REML, logarithms, known noise and the kriging bound all came from `check` unchanged.

The last two were decided by argument. We also meant to use the library `faer`. It took five core-minutes to compile and brought 42 crates, and `tile`'s product of unpadded matrices does all that is needed.

| Stations × times, a tenth missing | Log-likelihood | With the gradient | Memory |
|---|---|---|---|
| 300 × 365 | 3.3 | 10 | 1.3 GB |
| 60 × 17,520 | 8.8 | | 2.9 GB |
| 1,000 × 24 | 7.9 | 20 | 1.1 GB |

The last row took 13.8 and 28 before the state's update used its symmetry. Three quarters of the time are in the product kernel, at about 45 Gflop/s on a shared core.

**Everything else is one backward pass** (Lemma 50). We avoided the textbook forms twice:

- The derivative by a range in time wants each step's covariance, which would more than double the memory. That covariance is a decayed sum of the gains' squares, so exchanging two sums needs only the gains.
- A map from the smoothed state needs the inverse of `K`, which a smooth field or two sensors at one site do not have. Lemma 51 has no inverse.

**Whole sites** take each site's block of the inverse, at `4 S n²` flops, and again as a witness: 6 on PM10, against 127 for `spacetime`. A filter without each site would take `100 S⁴ T`, which is less only beyond `25 S` times. It is not built.

**The information** is from 16 probes at a time, until the jackknife's scatter is small. What lasts has at most `S` eigenvalues, which is the worst case for probes, but the backward pass has its information exactly. That serves as a control variate.

**Draws** simulate the new sites only at their own times, and bridge to the data's times at the stations alone. Otherwise one day's map would cost a year of maps.

**The start** climbs from four guesses on 24 stations and 3,600 rows. In 21 small simulations with drawn parameters, no fit ended more than 0.08 below L-BFGS from the truth. They took 2 to 174 evaluations, the most on flat ridges.

## What failed

**The bound grew with the rows.** At 946,000 rows it was 4.2e-9, just short of a refusal, and we had expected the sums to be at fault. It was the worst case of the entries, `e‖x‖₁²`. Lemma 53 charges them as a share of the matrix.
With that, and the true length of the sums, the bound is 2e-11.

**A drift without variance cost all standard errors,** since its range is then flat. That range is now left out.

**A station that was listed with its longitude turned by 360 degrees** counted as a new site, without its level. A new site within rounding of a station now is that station.

**Leave-one-out blamed a coefficient for rounding.** A row has no prediction where its precision is under a hundred times its bound. We took that to mean that the row alone determines a coefficient.
At a condition of 1e12 the bound itself is that large, at every row. A missing prediction, of a row or of a site, is now refused unless the bound is within a map's tolerance.

**Nuggets go by the order of their labels,** so a fold that lacks a level would have shifted them. The clients therefore send 1, 2, 3, which name their nuggets. A list of levels in each request would have been a further field that every client must keep.

## What is open

- The filter uses one core, and reports no progress within a task. Its products could be cut into tiles by strips of the state, from about 300 stations.
- `nugget_by` without times is a panel of one visit. Beyond 2,000 sites, or with `nested` or `spacetime`, it needs a noise by site that depends on the parameters, and its derivative.
- A region's draws are all held at once, so the annual map gets 27. Reducing each batch would allow 200, in seven times as long.
- There is no last resort in double-double, and leaving out whole sites charges no rounding. Against 50 digits, on 136 panels of 40 rows with nuggets down to 1e-13 and effects up to 1e6, its means were within 2e-5 standard errors, and its variances within 2e-5 of themselves. Another 14 were refused.
- Lemma 53 needs a real nugget. One panel of 48,000 rows, with times that nearly coincide and values that misfit, got a bound of 8.6e-8 at a nugget of 1e-7, and was refused.

## Large panels

The aim is 20,000 sensors for 24 hours, with a tenth missing, in 1,200 core-seconds. The filter would take about three days an evaluation. This was the study for it; [what was built](large-panels.md) differs.

Write `Σ = A ⊗ K + N ⊗ I`, and `P` for the inverse of the complete panel. With `Q'AQ = diag(λ)` and `Q'NQ = I`, the log-determinant is a sum of `log det(λK + I)`. Gauss's rule in `log λ` needs seven to nine of those, each a usual checked evaluation.
With `H` the block of `P` among the gaps, the observed rows have `log det Σ + log det H`. That last term is the risk.

**Dense `K` is not the way.** At 4,000 stations it needs an eigensolver, and about 1.3e13 flops for an exact gradient with 9,600 gaps, where the filter needs 1e14. It ends near 10,000 gaps, and shares nothing with what follows. We raised the filter's limit to 2,000 instead.

`bench/large_panels.py` tries two steps against dense algebra, for 24 times with a tenth missing, half of that in long outages. Ranges are in spacings.

**1. The search needs no exact gradient of `log det H`.** On 1,024 stations, one probe of the gaps' part of the traces errs by 0.24 standard errors in the worst direction, in all three cases below. So 32 give 0.04, which is within the search's tolerance.
`H`, scaled, has a condition number of 8 to 10, so each probe takes about a dozen steps of conjugate gradients. A fit can then solve its score equations, and needs `log det H` once, at the end.

**2. The entries of `H` need not come out of the wavelet basis.** Regress the gaps of each 64 stations on those of 256 earlier ones, which gives a sparse `V`, and `G = V'HV − I`. Take each block's entries from a *window*: the nearest stations, and the means of far cells.
One small eigendecomposition serves all `λ`. Such entries are a Galerkin approximation, so `tr G` is a sum of *excesses*, as in Lemma 21: positive, and measurable by the probes of the complete panel. Then

    log det H ≈ −2 sum log Vᵢᵢ + excess − |G|²/2

On 4,096 stations, for each row, with `--apart 3`:

| Case | Window, and with its cells | Excess | `\|G\|²` | Error of that formula | µs in NumPy |
|---|---|---|---|---|---|
| daily: range 40, time range 2 | 384; 560 | 3.8e-7 | 7.8e-7 | 1e-9 | 65 |
| | 640; 767 | 1.5e-7 | 2.9e-7 | 2e-10 | 128 |
| hourly: range 250, time range 10 | 384; 560 | 1.2e-6 | 2.6e-6 | 2e-9 | 59 |
| | 640; 767 | 5.4e-7 | 1.2e-6 | 1e-9 | 124 |
| smooth: range 30, time range 10, smoothness 1.5 | 384; 560 | 8.9e-8 | 2.8e-8 | 2e-10 | 61 |

We had guessed that the window's width decides the excess. The far cells matter more: at a window of 384 in the daily case, `--apart` 1.5, 3 and 6 gave about 9.7e-7, 3.8e-7 and 1.5e-7, with 450, 560 and 844 variables. (The first had larger least cells.) Slopes in each cell should do better still.
The excess in the table is exact; measuring it by probes is not yet tried. Both it and `|G|²` must be near 2e-7 for Lemmas 4a and 8, by the study's estimate. So the daily case passes, and the hourly one needs about twice the earlier stations, and a window of 1,000.

| For 480,000 rows, estimated | Core-seconds |
|---|---|
| six points, each with nine factors of 20,000 sites and their gradients | 250 to 400 |
| their 32 probes, a dozen steps each | 250, or half with `V` as a preconditioner |
| `V` at the end, from 130 to 400 µs a row | 60 to 200 |
| its check, with 126 probes | 40 |

So the aim is within reach, but not with room to spare. What to build, in order:

1. A graph with several factors. Task classes are singletons now; the second pass shows how to have two of each.
2. Complete panels on that, with the proof of the rule's error for every eigenvalue of `K`.
3. Conjugate gradients on the gaps, and the fit by its score.
4. `V` from windows, with a lemma that joins Lemmas 8 and 21. Regional outages need a dense block of their own, ordered last.

Noise by row, `nugget_by` and uneven times do not fit that form, and stay with the filter.

## A decay that was rounded away

The check's running sums were doubles at first. Where a step's loss `1 − φ` was below 1e-16, `r − dr` was `r` again, so the check multiplied by a matrix that did not decay.
That error is linear and symmetric, which is just what the probes' asymmetry cannot show. With 20,000 times and a `drift_range` of 2e16, a log-likelihood was off by 5e-7 under a bound of 4e-9.
An attack on Lemma 49 found it; 649 drawn panels had not, as none was so long. The sums are now in double-double.

The same attack found a second case: a moving field of 6e-17 beside a lasting one of 1 vanished when the two were added, and the error was 2.4 times its bound. The entrywise bound had covered that, and Lemma 53 had dropped it.
Sums in double-double throughout would slow every panel's check, for a model that nobody fits. A faint term is now charged in full, which costs nothing where it is 1e-30 and falls back to the entrywise bound where it matters.
