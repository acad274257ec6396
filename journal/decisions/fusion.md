# Cheap sensors beside references

## A nugget for each kind, at any size

`--nugget-by` made a model one of panels, so it took the Kalman filter: at most 2,000 sites, on one core, and not with `nested` or `spacetime`.

A kind's nugget differs from known noise only in that it changes with the point. So the placed sites carry their kind, one byte each, and the generator adds that kind's nugget
where it added the one nugget. The scales, the bound (Lemma 25), the maps and the stored form then need nothing new. A kind's derivative is a diagonal matrix that is generated, as that by the one nugget is under known noise.

| Repeated rows of two kinds at one site | |
|---|---|
| never merged | a few hundred stations with many rows each would be factored row by row |
| merged into one station | the weights depend on every nugget, so the information needs sums for each pair of kinds |
| **a station for each kind** | each station has one nugget. Two nuggets then meet only through the mean, in one term of the information |

At 800,000 even sites, with one in twenty a reference, the fit took 188 core-seconds, and 146 with one nugget. Both took two evaluations.

## Coefficients that vary over the map

They are further blocks of [random effects](effects.md), with any loadings in place of indicators. So they need no new method, and each knot costs one more vector.

| The surface | |
|---|---|
| Gaussian bumps, each row normalized | every row loads on every knot, and a row's loadings depend on which knots exist |
| knots over the data's box | a fold, a later hour and a map would each have another model |
| **quadratic B-splines on an endless grid** | nine loadings a row, which depend on its site and the step alone. A knot that no row meets is left out, and adds its prior variance at a new site |

A loading is worked out in double-double and rounded once, which is what the bound allows any vector of the mean.

*A wrong guess:* that rows with different loadings could be merged into one station, as rows with different covariates are. The value, the gradient and the maps were right, but the information on a slope's variance was
a thousand times too large: its closed form for the deviations takes `Z` as constant within a station. So the slopes' columns are part of a station's key, as the labels of effects are.

The study's simulation with the fresh seed 7 has 100,000 cheap sensors, 600 references and 10,000 test places. Every parameter was estimated. These are single runs of a quick build, on a busy machine.

| | RMSE | Coverage | Core-seconds of the fit, and of the map |
|---|---|---|---|
| `--nugget-by kind --slopes cheap,raster --knots 100`, with the raster less 12 | 1.05 | 92.1% | 233, 58 |
| the same on the seed 11, by `bench/fusion.py`, under a heavier load | 1.03 | 92.7% | 379, 52 |
| GPBoost 1.8.0 on the seed 7, with both coefficients varying, and the true ratio of the noises | 1.44 | 95.0% | 431, 11 |

About three fifths of the fit is its survey, which carries the knots' vectors through every block. Two exact evaluations followed.

`tests/calibration.py inference fusion` fits 100 datasets of 400 sites for each of these, with two nuggets and two slopes on about 36 knots each.

| | Its 95% interval missed | The true value was rejected at 5% |
|---|---|---|
| `nugget2`, by REML | 6 | 5 |
| `slope_variance`, by REML | 6 | 6 |
| `slope_variance2`, a bias that a column of 0 and 1 loads | 1 | 1 |
| the same where it is zero | 0 | 0 |

So the last two err on the safe side. We have not found why.

## The effects of many stations

An effect that one station has to itself moves only that station's mean. So its variance joins that mean's noise, and it needs no vector. That is done from 501 levels on, or from 1,001 if there are new sites.
A new site with such a level would need the covariance `t` with one station, which the maps' regressions and their treecode do not have. It takes the indicators up to their limit, which is now that of the knots, and is refused beyond.
The survey has the effects in each block's matrix. A fit of 100,000 stations with three rows each took 37 core-seconds.

Not done: under `spacetime` a site's effect spans many stations. It still needs an indicator, and `network` remains the model for thousands of sites in time.

## A start in place of the survey

This was built in the commit "Let a start with every parameter take the place of the survey", and removed. Such a start was held against one climb from the usual guess, on the survey's sample. Unless that ended clearly higher, the rounds on more sites began at the start.
On 100,000 sensors that saved about 4 core-seconds, but an exact evaluation takes 6.5, and whether a second is needed is chance. Two later hours took 17 and 23 with `--start`, and 21 and 18 without. So no gain could be measured.
The price was that a peak which neither climb reaches was never sought, and the fit did not say so. `--start` is for finding a higher peak too, so it must not search less than a fit without one.
