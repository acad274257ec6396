# Map variances where noise dominates

> Variances within 1% at every site, on noisy stations and tracks.

**Problem.** On 3,000 stations of 50 noisy rows each, a [map's](maps.md) variances were 23% too large at the median, where the documents said 1%. On tracks
the worst was 370%. The bound was true, but it was one absolute number for the whole map, and nothing said that refinement had given up. The tests compared it with
the map's *largest* variance, and none had many noisy rows close together.

Times are core-seconds of the whole command, in single runs on a 32-core machine under a load of 20 to 70. Differences below a fifth are noise.

## Why it failed

Where noise dominates, a site's prediction averages thousands of rows, with weights that are their precisions times a smooth function. The first design missed that in five ways.

1. Every row inside a group's bounds began as a predictor of its own. So groups were halved until they were tiny, and the limit on work was set by their size.
2. Boxes were cut at the median, which goes through stations and along tracks. Their means ignored the rows' precisions.
3. A box's mean follows a smooth weight in steps, which takes many boxes.
4. The covariances of means over `s` rows took `s^2 / 2` entries, so the limit came at a few thousand rows.
5. The box that was cut next was the one whose *loss* would hurt most. That is often not the one whose *cutting* would help most.

## The design

| | |
|---|---|
| `stations.rs` | Rows at one place become their mean, weighted by precision, which loses nothing. Boxes are cut at the middle of their longest side. |
| `cover.rs` | A box is not cut at first if its own noise hides the field's detail at its size. That detail is the variance of a fourth difference, so no smoothness is assumed. |
| `predictors.rs` | A box gives its mean and its slopes. |
| `quadrature.rs` | In covariances, a few of a box's stations stand for all. What they miss is computed from every entry in the box, and added to the variance and its bound. |
| `uses.rs` | The prediction's error is correlated with the field wherever the weights are wrong. We compute that covariance at a few stations of each box, and cut where its mean and slopes cannot follow it. |
| `group.rs` | A group is halved only if that is expected to save time, or if it runs out of predictors. |
| `loose.rs` | Each site's bound is held against its own variance, and a warning counts those beyond 1%. |

The limits were raised too: a group gets its share of 1e13 flops if that is more than its own allowance, which now counts 100 further targets instead of 30.
That alone would not do: with a share of 4e12, the table's second row still has bounds of up to 66%.

## Options

The commit "Maps: an experiment on noisy layouts, with a switch for each rule of refinement" has most of these as environment variables. Each cell has the time, and the largest
bound as a share of its own variance, for a grid of about 22,500 sites. The field's variance is 1. The log-likelihood alone took 11, 15 and 44 s.

| | tracks: 150,000 rows, smoothness 1.5, nugget 1 | a square: 200,000 rows, smoothness 2.5, nugget 1 | lines: 100,000 rows, smoothness 0.5, nugget 0.3 |
|---|---|---|---|
| the first design (its bound was not kept by site) | 85 s | 158 s | 106 s |
| stations, slopes and larger groups | 64 s, 17% | 100 s, 66% | 101 s, 7% |
| and quadratures, and yet larger groups | 38 s, 3.9% | 81 s, 1.3% | 86 s, 6.2% |
| and cutting by the error's covariance | 21 s, 0.9% | 88 s, 755% (see below) | 76 s, 1.6% |
| and the higher limits, and keeping the best round | 23 s, 0.9% | 99 s, 0.9% | 79 s, 0.9% |
| the same, with no slopes and the old first boxes | 67 s, 1.6% | | |
| **as kept**: quadratures may miss 1e-3 of a standard error, not 3e-4 | 17 s, within 1% | 50 s, within 1% | 82 s, 1.5% at 4 sites |

Letting the stations grow fivefold in a round (28 s on the tracks), or the predictors more slowly while stations are short (33 s), gained nothing.

Not built:
- **The far field for `w' Sigma w`.** Its near field is still thousands of entries for each row, in every round of every group. It also needs a proved error for each family, and three axes.
- **Inducing points.** They give a variance that is too *small*. Making it safe needs the same quadratic form again.
- **Steering by the probes,** which know which targets fail. The weights would then depend on the probes, and the bound would no longer hold.

**Wrong guesses.**
- We expected stations and slopes to be enough. But on the tracks one group's bound stayed at 4% while its predictors grew from 583 to 1,923. With the new rule for cutting, groups need 270 on average, where they took 1,059.
- A round that was over its limit took fewer stations, and replaced a good regression by a far worse one: the 755% above. The best round is now kept.
- A box of four stations with three slopes was taken to be exact, and never cut. On a sphere one slope is dropped as dependent. The survey's warnings found that, and also that
  a sample's size must go by the noise of the stations that were picked, and not by that of their box.
- We meant to advise `--precision double` for every loose variance. Beside sites without noise its bound was 2e-7, for variances of 1e-8.

## Measured

`tests/noisy_maps.py` draws layouts (stations, tracks, lines, swaths, clusters, a gap, space, flights) with known noise, lon/lat, replicates or time, in drawn units. It holds 1,500 of 6,000 new sites,
and as many rows left out, against a dense solution.

A seed that was not used in tuning gave 40 maps and 40 leave-one-outs of up to 7,000 places. No variance was too small or beyond its bound. The worst excess was 0.15% in a map, and 0.19% left out.
One result had a warning, of 4.2% at 4 of 28,048 rows, in three dimensions with time.

Against the [whole factor's route](kriging.md), at 1,000 of 10,000 new sites and with parameters set by hand:

| the worst excess, and the time | before | now |
|---|---|---|
| `pm10_germany` without its days: 69 stations | 27% in 19 s | 0.0002% in 2 s |
| 30,000 rows of the tracks | 3.4% in 23 s | 0.15% in 5 s |
| `jason3_wind` | 0.11% in 4 s | 0.07% in 4 s |
| `no2_europe` | 0.09% in 6 s | 0.10% in 8 s |
| `argo_temp` | 0.26% in 21 s | 0.24% in 20 s |

| Ordinary layouts | before | now |
|---|---|---|
| a raster with clouds, drawn like Heaton's: 106,500 sites, and 43,500 new | 27 s, 2.8 GB | 26 s, 2.6 GB |
| its leave-one-out | 19 s, 2.5 GB | 22 s, 2.5 GB |
| 100,000 even sites, nugget 0.01; a grid of 22,500 | 16 s, 2.3 GB | 19 s, 2.3 GB |
| 50,000, smoothness 2.5, nugget 0.05 | 30 s, 2.2 GB | 21 s, 2.1 GB |
| 400,000; a grid of 490,000 | 131 s, 9.9 GB | 126 s, 9.8 GB |

## Not done

- No map was run at 800,000 sites. By count, the stations take about 60 bytes a site on each node, and twice that while they are sorted. A group takes at most about 300 MB. The forecast has neither.
- Targets are grouped by three axes, so with both a height and a time a group spans all times. Such maps are slow, and the likeliest to warn.
- Quadratures save nothing for a rough field. There a dense line still costs the square of its rows.
- With no nugget, a few sites next to the data get a warning because of errors in `c'X`, which more predictors do not lower: 16 of 22,500 in one map.
- The whole factor's route [holds only its factor's error](../bugs/small-swept-variances.md) to 1% of a variance, and does not warn.
