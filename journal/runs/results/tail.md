# The slow tail at 62a2222

Single runs of [`tail.py`](../../../bench/tail.py), on seeds that nothing was tuned on. The machine was shared and busy, so costs are processor time.
No answer was wrong. Of 805 answers, 804 had a second opinion, and the furthest was 0.1 of the bounds away. [The journal](../../decisions/surveys.md) explains the method.

| Measure | Target | Measured | |
|---|---|---|---|
| points within 3 and 10 times the median cost | 95% and 99% | 83% and 92% | **missed** |
| growth of the cost a site, from 200,000 to 3.2 million | at most 1.5 times | medium 1.38, cities 0.74, strong over 3.6 | **missed** for strong |
| the same data in any units | within 2 times | 1 of 20 cases | **missed** |
| the chosen method, against the better one | within 1.25 times on 95% | 84 of 100 | **missed** |
| all of CO2 with a zero mean, on 16 threads | 1 minute | 28 s, 207 core-seconds | met |
| all of CO2 in space and time, on 16 threads | 5 minutes | stopped after 6 minutes and 3,793 core-seconds | **missed** |

## Along paths

    bench/tail.py paths --seeds 91100 91129 --points 2 --limit 1500 --up=--memory=4GiB

There were 300 cases of 50,000 sites, with two points each. The median was 129 microseconds a site: 150 at first points and 104 at later ones.
None was refused. But 23 points passed the limit of 75 core-seconds, and 19 that were to follow them were skipped. All 42 count as beyond.

| Of 60 points each | Within 3 times | Within 10 times |
|---|---|---|
| uniform, raster, stations, swaths | 60 | 60 |
| sphere | 58 | 60 |
| cities | 58 | 59 |
| roads | 58 | 58 |
| boreholes | 46 | 56 |
| slab | 36 | 56 |
| cube | 3 | 23 |

Cubes are 37 of the 48 points beyond 10 times. A solid cloud needs far more predictors, or the whole factor. The other cases beyond 10 times have a nugget of at most
0.001 of the variance, and most were in a second pass or another remedy when they were stopped. Without cubes and boreholes the shares are 91% and 98.5% of that group's own median, which still misses.
Known noise makes no difference: 83% with it and without.

## Growth

    bench/tail.py growth --seeds 91150 91150 --threads 5 --limit 600 --up=--memory=45GiB

| Microseconds a site, for a first evaluation | 200,000 | 800,000 | 3.2 million |
|---|---|---|---|
| medium | 149 | 155 | 205 |
| cities | 174 | 140 | 129 |
| strong | 165 | 243 | over 600, **no answer** |

The strong case's log-likelihood is only 0.025 a site at 3.2 million, so its tolerance is tight. A second run with a log showed two restarts.
The first attempt outgrew the memory that was set aside for it, after 922 core-seconds of regressions. The second spent 1,544 on them, missed the tolerance by 0.9%, and started again
without a second pass. We stopped the third.

## Units

    bench/tail.py units --seeds 91140 91141 --limit 800 --up=--memory=4GiB

Each of 20 cases was evaluated as drawn, and scaled to log-likelihoods of 0.00105, -0.00105, 0.03 and -10 a site. Nine were answered in all five units, and their dearest cost 1.8 to 13 times their cheapest.
Ten passed the limit of 40 core-seconds in some units. One was refused as `too_large` at both of the smallest, and a2a83ec refuses it there too.
The promise is relative, so the error that is allowed shrinks with the log-likelihood. At 0.03 a site the median case costs twice its cheapest.

## The method chosen

    bench/tail.py methods --seeds 91130 91139 --up=--memory=8GiB

| Sites | 3,000 | 6,000 | 12,000 | 25,000 | 50,000 |
|---|---|---|---|---|---|
| within 1.25 times, of 20 | 20 | 11 | 16 | 18 | 19 |

At 6,000 sites the worst was 4.2 times. [Moving the threshold would slow fits](../../decisions/surveys.md#the-size-at-which-the-default-method-changes).
One slab of 25,000 sites passed the limit of 38 core-seconds by the chosen method, and took 30 by the whole factor. That is the answer without a second opinion.

## CO2

    cholla fit co2_airs.csv.gz --nodes 1 --threads 16 --no-intercept
    cholla fit co2_airs.csv.gz --nodes 1 --threads 16 --covariance spacetime --time day

The first converged in four evaluations, and its maximum agrees to 5e-6 with an evaluation on rotated sites.

The second was in its second evaluation when it was stopped, and the first had taken about four minutes. Space and time on the sphere have no far field, so the check is quadratic.
The load gave it only 10.5 cores, but on 16 its work so far would take four minutes. Its notices were far off too: one expected 16 to 33 minutes more, of an evaluation that ended within three.
