# Large panels

> Thousands of stations with gaps, by modes in time and windows in space.

Times are core-seconds from single runs on a machine with a load of 50 on 32 cores, with the `quick` profile. [A later entry](large-panel-fits.md) takes up what this one leaves open.

## The problem

The Kalman filter is cubic in the stations, and so stopped at 2,000. We wanted 20,000 sensors for 24 hours, with a tenth missing, fitted in 1,200 core-seconds. [The study](network.md#large-panels) had shown that the gaps' block `H` can be taken from windows.

## Options

| Option | Verdict |
|---|---|
| seven to nine multiscale factors and Gauss's rule, as the study planned | needs a graph with several factors, a proof for the rule and another for the inverse, and the windows besides. Not built |
| **windows for both factors,** one regression for each mode | the entries are shared by all modes, and there is no rule. Chosen |
| a dense `H` in single | 4e13 flops at 48,000 gaps, and cubic |
| far cells' gaps as predictors in `V` | their entries of `H` are outside the window's space, which makes the trace's error of first order |
| a task for each mode | every node would need every window's entries, or be sent the factor |

The last three were decided by argument.

- **The quadratic form needs no factor** (Lemma 58). Its bound takes the residual's plain length, which costs one or two more steps of refinement, of under a second each.
- **The gaps' part of the gradient is left to 32 probes,** since the windows' own solutions would have tripled their cost. Neighbouring gaps get orthogonal rows of a Hadamard matrix.
  On 1,000 stations the gradient is then within 0.02 standard errors of the filter's.
- **The columns are kept in single.** Their traces are taken afterwards, so that costs no term of the bound.

## What it takes

One evaluation of 20,000 stations at 24 times, with a tenth missing. Ranges are in spacings. The last two rows had somewhat looser budgets than today's.

| Case | In all | `U` | `V` | Variables in a window of `U`, and of `V` |
|---|---|---|---|---|
| daily: range 40, time range 2 | 66 | 29 | 16 | 710; 580 |
| smooth: range 30, smoothness 1.5, time range 10 | 205 | 59 | 113 | 850; 1,260 |
| towns: range 28, smoothness 1, a log-likelihood of 0.3 a row | 275 | 96 | 144 | 960; 1,340 |

**The aim for a fit is missed.** Seven fits ran side by side on a quiet EPYC of 32 threads with AVX2, by `bench/sensors.py fit --seed S -- --nodes 1 --threads 4` at 117c79d9, and were stopped after 400 s:

| Case | Seed | Evaluations shown by then |
|---|---|---|
| daily, twice | 7311, 7312 | 4 and 4 |
| daily, `--towns` | 7313 | 3 |
| hourly; and with `--towns` | 7314, 7315 | 1; 2 |
| smooth | 7316 | 0 |
| daily, `--missing 0` | 7317 | converged after 5, in 250 s and 5.1 GiB |

A fit of 5,000 stations took seven evaluations. What to do next, by the gain that we expect:

1. Let a fit's early points be unchecked, with narrow windows, as a start. Only the last two need the promise.
2. Keep the windows over a fit. Choosing them takes up to ten trial solves of each.
3. Interpolate the inverses between modes. With nodes `μ`, the relative error is at most the product of the `|λ − μ|/(λ + μ)`, for every `K`. About 13 would do for 24 times, and few more for 168.
4. Take a trace from half of its matrix, and draw `U` from the multiscale method, whose regressions are half as wide.

## What failed

**A map's windows were first chosen for the stations alone.** A site far outside has its weights all along the edge, and got a bound as large as its variance. A few of the outermost targets now steer the search.
With the budget left as it was, a map of 40,000 sites from 5,000 hourly stations then took 1,160 core-seconds. That is still so. A budget ten times as loose, with a halo's 67 times, left bounds of a quarter of the variance far outside.
The search adds up the losses of its 16 targets, where it should take the worst, and far targets should not share a window with near ones.

**A floor under the defect.** With at most six rounds of splitting, `|F|²` on 5,000 stations stayed at 0.08 however small the budget. We suspected the entries, and then the indicator. The effective rank of `F²` was 190, which pointed to eight blocks.
A block that is the first of a large cell extrapolates, and its weights lie all along the edge of the earlier stations. With ten rounds it is 0.015.

**The far field's tolerance** was a hundred times too loose at first, and its term was 18 tolerances. It enters three times: in `F`, in `G`, and in the excess.

**Interpolating more cells.** At 100,000 stations and four times, the windows' entries are half of the time. Interpolating cells from 1,024 stations, and not 4,096, charges them an error of 1e-10.
That took the traces' term from 0.003 to 0.095 tolerances on 20,000 even stations, and from 0.14 to 15 on 5,000 in towns whose log-likelihood is 0.3 a row. So nothing is interpolated up to 40,000 stations. The count of roundings is what to sharpen.

**A budget that grew with the root of the rank** missed by 1.4 at 20,000 stations and by 1.5 at 100,000. The terms of third order take over there, so it now grows with the fourth root.

## 800,000 stations

One machine cannot hold that factor and its parcels, so this takes a cluster. The question is whether 800,000 stations at 24 times, with a tenth missing, get a checked evaluation at the first attempt; and which rounds take the time once the regions are spread out.

**They got none.** On 14 machines of 8 cores and 32 GiB, and on 23, admission refused the evaluation as `too_large`, for two reasons:

- The attempt that only counts the stations is priced as a filter, at 2 kB a row on one node. That is 34 GB here. `Attempt::first_on` should price it by this method.
- With that changed, the method's own forecast is 29 GB on each of 22 nodes, which had 25. The factor and the parcels are about 10 of those. We did not find out what the rest is.

With that change, half of the data ran on the 14: 400,000 stations, in 8.7 million rows. It had finished the rounds of both factors and their probes, and two steps of the solution, when the cluster's time ended, after under three minutes.
**So its check was never judged.** The one node that we looked at held 14 GB.

| Rounds | Core-seconds |
|---|---|
| the windows, and `U` | 5,415 |
| `V`, and the images of `F` | 659 |
| the two products with the probes | 534 |
| the other rounds of the check | 251 |

The first takes 13.5 ms a station, against 1.5 at 20,000 stations on a quicker CPU; the others take about twice as long a station. So it is far from linear. We suspect the entries: every node makes all the pairs of large cells, twice, and its workers wait for each other's.

e420c1fa prices the count of stations by this method. It is removed again, since the forecast still refuses 800,000 stations with it.
