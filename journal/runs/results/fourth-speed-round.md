# The fourth round of speed work, against ff42fc08

These are all the runs of 3b8d252e, in order, with the commands of [the manual](earlier-figures.md). The seeds were new. ce1ec9f5 came later, and sends a gang's nodes more moments; it was not timed here.

For the first four sections, release builds without debug information took turns on 32 AMD EPYC cores without AVX-512, ff42fc08 first. Both used the newer benchmarks.

**The host was busier during the first two runs of ff42fc08, which flatters the gain.** The cores waited for it 146, 28 and 4 s in all, against 8, 3 and 4 s in the runs of 3b8d252e.
The same first evaluation took ff42fc08 267, 245 and 212 core-seconds. So the third runs are the fairest pair.

## Twelve analysts of 800,000 sites

There was time for only one run of each build, at the start of their first turns.

| Build | Answers in the window | An hour | By analyst | `medium`, `cities`, `strong` | Cancelled at the end | Idle, % | GB moved | Peak MB |
|---|---|---|---|---|---|---|---|---|
| ff42fc08 | 16 | 384 | 2, 2, 1, 1, 2, 2, 1, 1, 2, 2, 0, 0 | 7, 7, 2 | 44 | 5 | 17.5 | 2,947 |
| 3b8d252e | 33 | 792 | 2, 4, 3, 3, 2, 3, 2, 2, 4, 3, 2, 3 | 11, 14, 8 | 26 | 9 | 12.3 | 3,220 |

This is no steady rate. Each analyst submits the five points of a simplex at once, and none had all five answered within the window. Nearly all the work of the 30 s before the window ended within it, and was counted. Work that was under way at its end was not.

None took a second attempt. Of all 50 answers, 32 were held against the other build's, and 18 against one on rotated sites. They were at most 0.042 of the bounds apart.

## Twelve analysts of 55,000 to 140,000 sites

| Build | The typical analyst, an hour | The slowest | Slowest answer, s | Idle, % | GB moved | Peak MB |
|---|---|---|---|---|---|---|
| ff42fc08 | 332, 362, 409 | 35, 35, 72 | over 51, over 51, 50 | 11, 11, 11 | 10.4, 11.8, 12.6 | 1,871, 1,911, 1,917 |
| 3b8d252e | 903, 891, 884 | 168, 162, 163 | 28, 29, 30 | 11, 11, 14 | 8.5, 8.2, 8.5 | 1,173, 1,180, 1,225 |

The window of 30 s is short for the slowest analyst. In two runs of ff42fc08 an evaluation had not ended, and counted half. In the third runs the analysts' rates were:

    ff42fc08   288  297  259  400   403   969  516  22685  268   91   72  303
    3b8d252e   654  703  723  739  1115  1440  727  23347  505  573  163  719

None was refused or took a second attempt. All 525 distinct answers had a second opinion, at most 0.11 of the bounds away.

## 800,000 sites on 28 nodes

| Build | Evaluation | Seconds | Core-seconds | Idle, % | GB moved | Peak MB |
|---|---|---|---|---|---|---|
| ff42fc08 | first | 12.81, 12.01, 10.82 | 267, 245, 212 | 10, 13, 15 | 5.49, 5.60, 5.63 | 1,056, 1,049, 1,053 |
| | second | 5.79, 5.74, 5.25 | 141, 134, 123 | 11, 15, 15 | 1.20, 1.54, 1.50 | 1,056, 1,049, 1,054 |
| | third | 6.31, 5.79, 5.39 | 146, 140, 126 | 17, 13, 15 | 1.19, 1.32, 1.32 | 1,056, 1,049, 1,054 |
| 3b8d252e | first | 7.46, 7.87, 7.11 | 168, 179, 161 | 12, 11, 12 | 2.70, 2.69, 2.70 | 791, 793, 813 |
| | second | 3.53, 3.54, 4.18 | 76, 76, 76 | 20, 21, 33 | 0.67, 0.67, 0.73 | 792, 793, 814 |
| | third | 4.54, 3.36, 3.58 | 77, 75, 78 | 38, 19, 21 | 0.68, 0.67, 0.68 | 792, 793, 814 |

Each answer came at the first attempt, and had the same bits in all three runs. We have not looked into the two evaluations that idled a third of the time.

| Log-likelihood, and its bound | ff42fc08 | 3b8d252e |
|---|---|---|
| first | -245369.12757328383, 1.0e-9 | -245369.12756900213, 1.6e-9 |
| second | -245507.6898166778, 2.7e-9 | -245507.6898163478, 2.3e-9 |
| third | -245614.8673777609, 2.5e-9 | -245614.8673605005, 3.1e-9 |

## Whole fits

All converged. Both builds took one evaluation of 500 sites, and two of the others.

| Sites | Build | Seconds | Core-seconds | Peak MB of a process | Maximum |
|---|---|---|---|---|---|
| 500 | ff42fc08 | 1.65, 1.67, 1.57 | 1.66, 1.67, 1.58 | 104, 103, 103 | -430.990544 |
| | 3b8d252e | 0.62, 0.55, 0.57 | 0.63, 0.56, 0.57 | 122, 115, 115 | -430.990544 |
| 20,000 | ff42fc08 | 2.81, 2.76, 2.72 | 45.0, 44.6, 43.2 | 2,564, 2,488, 2,437 | -8827.939169 |
| | 3b8d252e | 1.20, 1.23, 1.19 | 15.0, 15.4, 15.6 | 1,162, 1,122, 1,135 | -8827.939169 |
| 800,000 | ff42fc08 | 56.0, 56.8, 53.1 | 644, 652, 589 | 1,115, 1,125, 1,213 | -245367.512287 |
| | 3b8d252e | 18.8, 21.8, 18.6 | 372, 394, 359 | 817, 804, 808 | -245367.512322 |

## Whole paths

These ran on another EPYC, with AVX-512, whose 32 cores had a load of up to 200. A `quick` build of 3b8d252e and the release of ff42fc08 took each point in turn, so the load slowed both alike. **No path was timed with AVX2 alone.**
Each case has 24,000 sites and was run once. Each pair has ff42fc08 first.

| Layout | Range over extent, smoothness, nugget over variance | Points | Core-seconds | Attempts | Anchors | Peak MB |
|---|---|---|---|---|---|---|
| uniform | 0.11, 0.48, 0.9 | 113 | 183.0, 103.4 | 113, 113 | 13, 4 | 628, 405 |
| cities | 0.21, 0.86, 0.0004 | 130 | 478.4, 263.6 | 130, 130 | 43, 16 | 1027, 635 |
| roads | 0.017, 1.50, 0.0005 | 150 | 592.7, 332.0 | 150, 150 | 63, 26 | 965, 888 |
| swaths | 0.082, 2.14, 0.0002 | 132 | 468.1, 214.1 | 135, 132 | 39, 17 | 1802, 573 |
| raster | 0.22, 1.88, 0.5 | 149 | 249.8, 139.4 | 149, 149 | 60, 28 | 990, 662 |
| stations | 0.012, 1.88, 0.9 | 150 | 31.5, 31.1 | 200, 200 | 0, 0 | 178, 174 |
| sphere | 0.76, 1.34, 0.0002 | 139 | 1019.7, 508.2 | 154, 139 | 76, 22 | 2803, 1014 |
| slab | 0.053, 2.49, 0.03 | 130 | 1787.5, 803.3 | 133, 130 | 129, 56 | 3664, 1410 |
| co2_airs | 0.14, 0.49, 2 | 144 | 377.6, 201.5 | 144, 144 | 39, 13 | 717, 580 |

The gains' geometric mean is 1.79, and 1.68 for the first six, which lie in the plane. All 2,474 answers were compared between the builds, and none was wrong or refused.

## Stretches with gradients

Three runs of three points on the same machine, with one thread. All 216 answers were compared, with their gradients.

| Layout | Core-seconds: ff42fc08 | 3b8d252e | Peak MB: ff42fc08 | 3b8d252e |
|---|---|---|---|---|
| uniform | 7.5, 10.9, 7.3 | 4.0, 6.3, 4.2 | 651, 648, 647 | 316, 313, 336 |
| cities | 14.0, 20.4, 16.4 | 8.0, 11.4, 9.4 | 566, 542, 564 | 434, 431, 429 |
| roads | 17.0, 19.9, 15.6 | 8.8, 11.8, 7.6 | 566, 558, 561 | 394, 393, 373 |
| swaths | 10.3, 10.4, 10.4 | 7.2, 7.2, 7.2 | 484, 499, 473 | 357, 392, 367 |
| raster | 16.2, 16.3, 17.0 | 12.2, 12.7, 11.0 | 673, 671, 673 | 663, 642, 659 |
| stations | 1.6, 1.5, 1.5 | 1.4, 1.3, 1.5 | 244, 261, 254 | 247, 248, 248 |
| sphere | 13.0, 13.3, 12.8 | 6.2, 7.2, 6.8 | 568, 565, 571 | 375, 377, 353 |
| slab | 19.4, 23.2, 21.6 | 10.7, 11.3, 11.5 | 610, 611, 613 | 339, 351, 351 |
| co2_airs | 22.6, 16.0, 15.4 | 11.1, 8.7, 7.6 | 573, 572, 574 | 378, 416, 338 |

The gains' geometric means are 1.68, 1.62 and 1.67.

The fit of satellite CO2 with days, which was to be quicker than GPBoost's, was not timed.
