# The cost of a whole fit

> Fewer and cheaper evaluations in a fit, and where its time still goes.

**Problem.** A fit is a warm start and two to four evaluations with their gradients. At 100,000 sites the warm start took 5 core-seconds and each evaluation 18,
of which about 7 were for the gradient. The last evaluation only confirmed a peak. Real data took four evaluations where drawn data took two, and
800,000 sites took three.

**The aims were half of a2a83ec's processor time at 800,000 sites, and three times GPBoost's speed on every real dataset. The first is not shown, and was missed at
400,000 sites. The second is met in eight of twelve cases, and the other four are between 2.4 and 3.** All figures are single runs on a machine with two to three runnable threads for each core.

## What was kept

**The true curvature, from the warm start.** Real data do not follow the model, so Fisher's information is not the curvature. On Jason-3's winds it is a third of it in
one direction, and scoring overshot. Vecchia's approximation has nearly the same misfit. So the warm start measures its own observed information, by differences of
its gradient on 768 blocks ([or more](quick-start.md#the-correction-was-noise)), in directions where its Fisher information is the identity (`optimizer/correction.rs`). That matrix has no units, and is applied to the
exact information. One step then took Jason-3 from 0.07 below its peak to 0.00004, where three had been needed. The matrix is saved with the fit's first evaluation, so a
node that takes over replays the same path.

**No gradient at the last point.** A short step that is expected to gain less than 0.05 ([now 0.1](where-a-gang-waits.md#what-was-changed)) is evaluated without a gradient. Without a correction the limit is 0.01. The gain that it
really makes shows the curvature along it. The point counts as the peak only if that leaves under half the tolerance; otherwise the climb goes on with gradients. The curvature
across the step is not checked, which is why the limit is so low. The standard errors take the information from the step's start.

Of 60 fresh cases of 3,000 sites (`bench/fits.py drawn-7302-0..59@3000`), all converged, and 26 ended so. None of those was more than 0.0008 below the former
program's maximum. Their worst standard error differed from the former's by 4.9% at the median, and that of the other fits by 5.2%, which is the probes' noise.
One last step was rejected. Evaluations with a gradient fell from 1.90 a fit to 1.42. At that size the processor time did not fall, as the warm start is most of it.

**A warm start on all the sites, up to a million.** It used a third of 800,000 sites, which leaves about 4 units of log-likelihood to gain. It now converges on an eighth of the sites, and then takes one pass over all.
Its search for neighbours is in vector lanes and no longer compares every pair of blocks, and it keeps indices in place of copies of the sites. At 800,000 sites in cities the fit
then took two evaluations. **The warm start is no quicker there:** 14 core-seconds on the driver's node, while the gang waits.

**No warm start for few stations.** Their rows are merged, so an exact evaluation is cheaper than the approximation. PM10 takes eight evaluations and 0.3 s.

## How many neighbours

The first exact evaluation is the only one if the start is within 0.002 of the peak. This is how far below the peak it was, on six drawn cases of 50,000 sites, medium and cities at
100,000, Jason-3, Argo and Heaton. The time is for these and two more, whose exact fits were too slow to wait for.

| Neighbours: nearest, of a 16th, of a 256th | Core-seconds | Within 0.002 | Over 0.05 | Worst |
|---|---|---|---|---|
| 64, 32, 16 (kept above 262,144 sites) | 49 | 3 | 5 | 0.29 |
| 88, 16, 8 | 47 | 2 | 4 | 0.30 |
| 96, 32, 16 (kept) | 58 | 3 | 1 | 0.34 |
| 128, 32, 16 | 71 | 2 | 1 | 0.15 |
| 96, 48, 32 | 72 | 2 | 2 | 0.10 |
| 64, 64, 48 | 80 | 3 | 3 | 0.17 |

*Wrong guess:* that more neighbours would make one evaluation enough. They only let the second one do without its gradient. At 400,000 and 800,000 sites in cities they did not do even that: the
start stayed 0.11 to 0.16 below the peak, and took 19 s in place of 14.

## Results

Core-seconds, with standard errors and an intercept. The program is 9d90f86, with 96 neighbours for the drawn cases.

| Case | a2a83ec | Now | Evaluations: then, now |
|---|---|---|---|
| `drawn-7303-0@50000` | 13.6 | 12.0 | 1, 1 |
| `drawn-7303-1@50000` | 28.1 | 18.9 | 2, 2 |
| `drawn-7303-2@50000` | 41.5 | 24.0 | 2, 1 |
| `drawn-7303-3@50000` | 73.0 | 31.8 | 2, 2 |
| `drawn-7303-4@50000` | 16.7 | 13.8 | 1, 1 |
| `drawn-7303-5@50000`, stations | 55.6 | 0.8 | 8, 7 |
| cities, 400,000 | 223, in 8.1 GB | 220, in 3.5 GB | 2, 3 |
| cities, 800,000 | not run | 324, in 6.7 GB | 2 |

Without the stations that is 1.5 times, by the geometric mean, and it includes what the evaluations themselves have gained. At 400,000 sites the second point was 0.0023 below
the peak, just over the tolerance, so a third was needed. Heaton's fit and its map each took 1.8 GB on two threads.

**Against GPBoost** 1.8.0, in core-seconds on one thread. `bench/peer.py` ran the two in turn at d2a7abc, and *ahead*, in exact log-likelihood, is from that run. Our side was run again
up to half an hour later, with 96 neighbours.

| Data | Smoothness | GPBoost | Cholla, in turn | Cholla, later | Evaluations, later | Ratio, later | Ahead |
|---|---|---|---|---|---|---|---|
| Heaton | estimated | stopped at 484 | 32 | 38 | 1 | over 12 | |
| | 0.5 | 233 | 25 | 43 | 2 | 5.5 | 8.4 |
| Jason-3 | estimated | 135 | 9 | 8.4 | 2 | 16 | 5.0 |
| | 0.5 | 14 | 6 | 5.2 | 1 | **2.7** | 2.9 |
| PM10 | estimated | 17 | under 0.5 | 0.23 | 8 | over 40 | 13.5 |
| | 0.5 | 11 | under 0.5 | 0.19 | 6 | over 40 | 0.7 |
| Argo | estimated | 115 | 51 | 48 | 3 | **2.4** | 2,159 |
| | 0.5 | 34 | 13 | 12.4 | 1 | **2.7** | 0.08 |
| NO2 | estimated | 98 | 22 | 21 | 2 | 4.6 | 6,108 |
| | 0.5 | 88 | 13 | 13.5 | 1 | 6.5 | not known |
| CO2 | estimated | 535 | 275 | 149 | 4 | 3.6 | 230 |
| | 0.5 | 217 | 98 | 73 | 2 | **2.97** | 2.4 |

Wall times were up to three times the processor times, and say nothing here. Two of the four misses take a single evaluation, so only a cheaper evaluation can mend them. Argo's
needs a second pass. With its smoothness free, Argo also has a flat, curved ridge along the range, and CO2's start is about 0.1 below its peak. For NO2 at 0.5 the run gave no exact
likelihood at GPBoost's estimates.

## Not built

- *A last step without a gradient from up to 0.2 below the peak.* That would save the second gradient at 800,000 sites, about a quarter of the fit. But four such steps on large data left 0.0002,
  0.0015, 0.002 and 0.0023, so it would use up all of the tolerance.
- *A cheaper factor for points that only steer.* Evaluating a multiple of the matrix widens the tolerance about threefold, which saves perhaps a tenth of the predictors. But the first point is
  often the last, and would then have to be evaluated again.
- *Traces from the probes at the first point,* which are free and good to 0.15 standard errors. The warm start is already nearer than that would bring it.
- *A pass of the warm start without its information* would take about a third less. Spreading it over the gang would take nearly all of its wait away, but each node would need its neighbours.
- The derivatives by the variance and the nugget already come from an identity, and a gradient is already dropped if its check fails.
