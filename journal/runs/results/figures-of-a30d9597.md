# The manual's figures, measured at a30d9597

A release build, made by `pip install ./clients/python`, ran the commands of [the manual](../../../docs/performance.md) three times on 32 AMD EPYC cores without AVX-512. The seed, 5820417, was new.
That install took 232 s and 3,323 s of processor time, and left 2.8 GB in `target` and 0.7 GB in the environment.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| seconds for which the host held the cores back, in all | 82 | 53 | 8 |
| a fit of 500 sites: s, core-s, MB | 0.59, 0.6, 133 | 0.54, 0.6, 129 | 0.57, 0.6, 135 |
| of 20,000 | 1.54, 17.2, 1,178 | 1.25, 14.3, 1,224 | 1.31, 15.0, 1,200 |
| of 800,000 | 22.8, 452, 843 | 19.6, 372, 856 | 18.4, 345, 839 |
| its map | 68.3, 738, 1,343 | 65.2, 685, 1,311 | 62.7, 599, 1,329 |
| its leave-one-out | 19.9, 386, 1,066 | 20.0, 385, 1,051 | 19.5, 375, 1,026 |
| the README's Nelder-Mead, s | 54.0 | 51.9 | 50.8 |
| four points of 800,000 sites: s | 6.61, 2.97, 3.04, 3.22 | 7.82, 3.35, 3.26, 3.25 | 7.22, 3.35, 3.09, 3.14 |
| their core-seconds in tasks | 143, 70, 74, 78 | 173, 81, 80, 81 | 157, 81, 75, 76 |
| 40,000 sites: multiscale, mixed, all double, s | 1.01, 1.89, 37.6 | 1.15, 2.04, 37.8 | 1.04, 1.80, 34.7 |
| ScaLAPACK, and the limit by `dgemm`, s | 37.6, 22.0 | 36.8, 20.0 | 37.5, 21.3 |
| 150,000 sites, mixed, s | 12.5 | 11.6 | 11.5 |
| further seconds: a member, the leader, a zone and one | 0.3, 1.6, 4.5 | 0.9, 0.9, 5.1 | 0.6, 0.2, 5.5 |
| `jason3_wind`: Cholla, GPBoost, s | 1.2, 7.3 | 1.3, 6.8 | 1.3, 6.4 |
| `argo_temp` | 2.1, 14.2 | 2.0, 14.8 | 1.9, 14.5 |

No answer had a second opinion, apart from the twins of the losses.

**The map keeps only about ten of its 28 cores busy.** We did not look for the cause.

**What was not measured.** The layouts, a large panel and rows of many days were to follow in each run, but a time limit cut them off. The layouts were then timed on another machine, below. The other two keep only [their earlier figures](earlier-figures.md).

## The layouts

One core of a busy AMD EPYC with AVX-512, with 40,000 rows. The last point of each run was held against the same sites rotated, and none was wrong. Each seed also draws another path, which adds to the spread.

    case, points | core-seconds, us a row, attempts, anchors, unanswered, MB
    alike-1-uniform     4 | 5.5    34.7     4       0    0   499
    alike-1-cities     4 | 11.3    70.5     4       1    0   566
    alike-1-roads      4 | 9.0    56.5     4       0    0   503
    alike-1-swaths     4 | 4.0    25.2     4       0    0   459
    alike-1-raster     4 | 5.6    34.8     4       0    0   505
    alike-1-stations     4 | 0.6     3.9     4       0    0   196
    alike-1-sphere     4 | 13.0    81.4     4       1    0   566
    alike-1-slab       4 | 14.5    90.7     4       0    0   673
    alike-2-uniform     4 | 6.4    40.2     4       0    0   480
    alike-2-cities     4 | 8.8    54.9     4       1    0   598
    alike-2-roads      4 | 13.7    85.4     4       1    0   630
    alike-2-swaths     4 | 7.1    44.2     4       0    0   504
    alike-2-raster     4 | 6.2    39.0     4       0    0   507
    alike-2-stations     4 | 1.4     8.9     4       0    0   270
    alike-2-sphere     4 | 8.0    49.9     4       0    0   508
    alike-2-slab       4 | 13.4    83.5     4       0    0   602
    alike-3-uniform     4 | 6.6    41.2     4       0    0   495
    alike-3-cities     4 | 9.0    56.4     4       0    0   600
    alike-3-roads      4 | 13.7    85.7     4       1    0   565
    alike-3-swaths     4 | 10.2    63.6     4       1    0   478
    alike-3-raster     4 | 5.4    33.7     4       0    0   484
    alike-3-stations     4 | 1.9    12.0     4       0    0   297
    alike-3-sphere     4 | 9.2    57.4     4       0    0   536
    alike-3-slab       4 | 15.6    97.3     4       0    0   663
