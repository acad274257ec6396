# The arithmetic of 1f1b84b8 against 2bd36ceb

> Core-seconds and peak memory with AVX2, on fresh seeds, with both programs taking each point in turn.

**Later points take about 1.1 times less, so the targets are missed. One stretch of roads takes half as long again, and 1.7 times the memory.** That loss is older than 49cfcac6, and has [since been mended](#the-roads). The two programs' answers agree.

These figures include the rough witnesses, which were [then removed](rough-witnesses-and-couplings.md). They were thought to gain about 3%, and the program without them was not timed.

A gain is the median, over three runs, of the old program's core-seconds over the new one's. These are geometric means over the cases.

| Core-seconds | Target | Cases | Gain | By run |
|---|---|---|---|---|
| Later points, from half way along a path | 1.5, for whole paths at 200,000 sites | 9 | 1.14 | 1.07, 1.14, 1.15 |
| Later points, from near its start | | 9 | 1.08 | 1.05, 1.07, 1.12 |
| Later points of further draws, at 30,000 and 50,000 sites | | 15 | 1.10 | 1.08, 1.09, 1.11 |
| The first points of all those | | 35 | 1.05 | 1.04, 1.06, 1.04 |
| Later points of `strong`, `medium` and `cities` | 1.8, for `strong` at 800,000 sites | 5 | 1.21 | 1.22, 1.21, 1.17 |
| A first point with its gradient | 1.4 | 8 | 1.16 | 1.08, 1.15, 1.19 |

- Three other stretches of roads gained 1.09 to 1.25, and the four of stations gained 1.02 to 1.05. Swaths, rasters and fields with no nugget need at most 5% more memory.
- Large peaks came to both. The new program's was over 1.3 times the old one's in one case of 55, and the old one's over 1.3 times the new one's in two.
- Two small cases grew by over a tenth: cities by 51 to 101 MB, and stations by 4 to 28.
- Six first points were over a tenth slower by their medians. Two take under 2 s. The others are a cube, boreholes, uniform sites and swaths, by 15 to 34%, which was not traced. A first point also pays for the upload and for fresh memory, and its ratio varied by up to 1.8 times between runs.

## How it was run

One virtual machine ran nothing else: 32 AMD EPYC cores with AVX2 but no AVX-512, and 128 GiB, on a shared host. Both builds were for release, without debug information.
The cases were in two sets, which each kept up to 31 cores busy for about 150 s, and took three turns each. Every case had a node of one thread for each program, and they took each point in turn, as in `bench/paths.py`.
For `strong`, `medium` at 200,000 sites, the fit of `medium` at 100,000, and the roads of the first two tables, they took it at the same time. The first turn began no point that would end late, and the others took the same points.

This takes the same stretch as the raster of the second table. Every path is from that seed.

    bench/paths.py --against OLD --each --seed 6104471 --sites 100000 --start 0.03 --points 6 drawn-6104472-4

A cell lists the three runs in order, each as old/new. "Points" includes the first, whose core-seconds include the upload. The gain is that of the later points, if there are any. A loss of over a tenth is bold.

## From half way along the path

| Case | Layout | Sites | Points | Anchors | First point | Later points | Gain | Peak MB | Growth |
|---|---|---|---|---|---|---|---|---|---|
| `drawn-6104471-0` | uniform | 100,000 | 8 | 1/1 | 18.3/14.3, 13.9/11.6, 13.9/12.2 | 61.2/51.6, 51.5/42.2, 51/46 | 1.19 | 843/836, 840/843, 823/827 | 1.00 |
| `drawn-6104471-1` | cities | 100,000 | 3 | 1/1 | 38.7/33.5, 30/27.9, 32.3/34.2 | 28.3/26.3, 24.7/21.3, 28.2/25.4 | 1.11 | 1249/1385, 1287/1350, 1279/1346 | 1.05 |
| `drawn-6104471-3` | swaths | 100,000 | 7 | 1/1 | 25/20.9, 17.8/16.5, 20.4/16.9 | 49.2/48, 46.2/37.8, 48.5/37.1 | 1.22 | 913/944, 920/954, 916/943 | 1.03 |
| `drawn-6104471-4` | raster | 100,000 | 12 | 1/1 | 15.6/14.4, 10.1/9.59, 9.8/12.4 | 63.2/51.8, 49.6/45.1, 60.5/50.1 | 1.21 | 789/784, 794/791, 788/806 | 1.00 |
| `drawn-6104471-5` | stations | 100,000 | 76 | 0/0 | 0.4/0.59, 0.29/0.33, 0.28/0.33 | 11.5/11.3, 10.6/10.2, 11/10.5 | 1.04 | 149/138, 126/141, 149/142 | 0.95 |
| `drawn-6104471-6` | sphere | 100,000 | 6 | 1/1 | 22.3/20.9, 18.5/21.9, 18.2/18.1 | 49/47.1, 41/33.9, 44.7/37.2 | 1.20 | 877/858, 882/869, 874/865 | 0.99 |
| `drawn-6104471-7` | slab | 50,000 | 1 | 1/1 | 77.9/63.2, 68.7/54.4, 71.1/60.5 |  | 1.23 | 843/826, 811/819, 807/822 | 1.01 |
| `drawn-6104471-8` | cube | 15,000 | 9 | 1/1 | 8.38/10.2, 6.96/7.6, 7.51/8.67 | 64.1/63.2, 54.9/54, 58.9/54.1 | 1.02 | 484/471, 474/458, 458/458 | 0.97 |
| `drawn-6104471-9` | boreholes | 15,000 | 20 | 20/20 | 3.67/4.91, 2.8/5.07, 3.34/3.28 | 69.8/68.3, 63.6/58.3, 63.3/58.5 | 1.08 | 417/455, 417/450, 417/422 | 1.08 |
| `no_nugget-6104471` | no_nugget | 100,000 | 7 | 1/1 | 21.6/20.2, 15.8/14.2, 19.5/18.4 | 55/50.5, 50.8/42.9, 51.7/41.7 | 1.18 | 879/882, 898/877, 881/874 | 0.99 |

**Neither program finished the first point of the roads** (`drawn-6104471-2`, 50,000 sites, no nugget) in 175 s. By then the old one held 4.3 to 4.6 GB, and the new one 4.3 to 4.7.

## From 3% of the way

| Case | Layout | Sites | Points | Anchors | First point | Later points | Gain | Peak MB | Growth |
|---|---|---|---|---|---|---|---|---|---|
| `drawn-6104472-0` | uniform | 100,000 | 9 | 5/4 | 15.4/14.2, 8.62/9.91, 8.94/11.2 | 63.9/56.6, 59/46.3, 60.6/47 | 1.27 | 801/798, 813/812, 823/807 | 1.00 |
| `drawn-6104472-1` | cities | 100,000 | 3 | 3/3 | 26.2/24.2, 18.2/15.6, 17.9/19.5 | 40.6/30.8, 37.9/26.3, 42.1/27.9 | 1.44 | 1367/1419, 1421/1400, 1387/1418 | 1.02 |
| `drawn-6104472-2` | roads | 100,000 | 2 | 1/1 | 40.8/33, 32.8/33.4, 33.3/33 | 70.2/112, 62.1/94.4, 71.3/95.2 | **0.66** | 2604/4542, 2581/4370, 2609/4495 | **1.72** |
| `drawn-6104472-4` | raster | 100,000 | 7 | 2/2 | 16.2/17.1, 11/13, 13.8/10.8 | 59.5/44.3, 52.5/43, 59.6/40.5 | 1.34 | 951/807, 974/812, 944/808 | 0.85 |
| `drawn-6104472-5` | stations | 100,000 | 146 | 0/0 | 0.7/0.73, 0.5/0.43, 0.51/0.58 | 58.9/56.5, 54.6/54, 58.6/56.5 | 1.04 | 175/190, 168/177, 181/184 | 1.05 |
| `drawn-6104472-6` | sphere | 50,000 | 1 | 1/1 | 57.3/55.8, 54.2/44.4, 53.9/43.8 |  | 1.22 | 1155/1099, 1167/1132, 1125/1091 | 0.97 |
| `drawn-6104472-7` | slab | 50,000 | 4 | 4/4 | 18.3/19.5, 14.4/16.5, 15.7/16.1 | 46.7/46.8, 45.7/43.8, 43.5/39.8 | 1.04 | 574/618, 611/660, 601/622 | 1.08 |
| `drawn-6104472-8` | cube | 15,000 | 4 | 0/0 | 17/20, 16.1/17.2, 17.6/16.6 | 48.4/51, 41.3/44.8, 45.4/46.4 | 0.95 | 447/424, 433/425, 424/424 | 0.98 |
| `drawn-6104472-9` | boreholes | 15,000 | 20 | 20/20 | 4.28/4.15, 3.42/3.14, 3.96/4.74 | 73.8/66.7, 64.2/64.3, 69.4/65.6 | 1.06 | 409/392, 408/416, 406/415 | 1.02 |
| `no_nugget-6104471` | no_nugget | 100,000 | 7 | 1/1 | 22.1/17.4, 17.2/15.7, 21.9/14.6 | 51.8/46.9, 48.2/37.6, 46.5/40.6 | 1.15 | 853/910, 871/863, 835/864 | 1.03 |

**The old program did not finish the first point of the swaths** (`drawn-6104472-3`, 50,000 sites, no nugget) in 175 s, which left the new one no turn. The path has a smoothness of 1.4 there, and no nugget. By itself, 0df881fa was factoring the whole matrix in double after 100 s.

## Further draws

Those of 6104475 begin at a tenth of the way, of 6104476 at three tenths, and of 6104477 at the start.

| Case | Layout | Sites | Points | Anchors | First point | Later points | Gain | Peak MB | Growth |
|---|---|---|---|---|---|---|---|---|---|
| `drawn-6104475-1` | cities | 50,000 | 12 | 9/9 | 5.3/6.03, 7.25/4.88, 6.11/5.96 | 67/63.4, 72.6/69.1, 70.3/67.8 | 1.05 | 551/652, 583/634, 552/618 | **1.12** |
| `drawn-6104475-2` | roads | 50,000 | 19 | 12/5 | 5.66/4.51, 5.71/3.97, 4.31/4.16 | 75.8/62, 79/63.1, 81.6/62.2 | 1.25 | 531/541, 509/522, 517/519 | 1.02 |
| `drawn-6104475-3` | swaths | 50,000 | 43 | 4/4 | 3.36/3.89, 3.64/4.19, 3/3.2 | 73.4/68.5, 76.1/69.6, 78.4/71 | 1.09 | 423/456, 436/436, 412/427 | 1.04 |
| `drawn-6104475-4` | raster | 50,000 | 11 | 3/3 | 11.9/10.4, 11.3/10.7, 11.8/9.51 | 63.5/61.7, 65.7/63.7, 68.9/62.8 | 1.03 | 879/922, 912/884, 914/918 | 1.00 |
| `drawn-6104475-5` | stations | 50,000 | 135 | 0/0 | 0.76/0.58, 0.68/0.68, 0.78/0.91 | 70.4/72.9, 75/73.8, 77.5/75.8 | 1.02 | 200/204, 197/224, 194/222 | **1.14** |
| `drawn-6104475-6` | sphere | 50,000 | 10 | 1/1 | 12.4/14.8, 15.8/11.9, 15.4/11.8 | 63.3/56.1, 64.8/55.7, 66.2/56.8 | 1.16 | 607/584, 603/587, 601/601 | 0.97 |
| `drawn-6104476-1` | cities | 50,000 | 7 | 2/2 | 13.8/12, 16.1/14.4, 14.8/12.1 | 60/58.2, 62.9/61.1, 65.9/58.9 | 1.03 | 975/1049, 973/1051, 973/1016 | 1.08 |
| `drawn-6104476-2` | roads | 50,000 | 27 | 1/1 | 8.7/8.82, 8.2/7.95, 8.96/8.63 | 64/59.2, 68.9/61.5, 73.3/60.7 | 1.12 | 546/559, 551/565, 554/557 | 1.02 |
| `drawn-6104476-3` | swaths | 50,000 | 12 | 2/2 | 15.3/12.1, 15.4/11.4, 13.7/11.6 | 63.3/57.5, 68.6/63.4, 66/61.4 | 1.08 | 703/695, 716/774, 704/729 | 1.04 |
| `drawn-6104476-4` | raster | 50,000 | 24 | 3/2 | 6.95/5.75, 6.89/6.27, 8.8/6.72 | 71.8/64.8, 77.1/70.2, 73.1/71.4 | 1.10 | 611/607, 586/597, 597/589 | 0.99 |
| `drawn-6104476-5` | stations | 50,000 | 105 | 3/5 | 1.21/1.5, 1.44/1.54, 0.99/1.21 | 51.2/47.8, 51.9/49.9, 53.7/51.3 | 1.05 | 283/286, 257/289, 278/284 | 1.02 |
| `drawn-6104476-6` | sphere | 50,000 | 12 | 1/1 | 13.6/13.7, 16.8/13.8, 16/13.4 | 64.4/56.3, 65.2/58, 67.5/57.8 | 1.14 | 617/564, 608/581, 596/569 | 0.95 |
| `drawn-6104477-2` | roads | 30,000 | 4 | 3/3 | 20.7/17.4, 22.2/19.3, 21.1/18.5 | 52.6/50.2, 57.5/52.6, 58.4/51.2 | 1.09 | 1867/1905, 1857/1867, 1848/1862 | 1.01 |
| `drawn-6104477-6` | sphere | 30,000 | 27 | 1/1 | 6.24/5.79, 6.98/5.62, 6.98/6.64 | 72.7/63.2, 77.3/68.4, 77.3/66.7 | 1.15 | 451/451, 429/441, 427/416 | 1.00 |
| `drawn-6104477-3` | swaths | 30,000 | 37 | 8/9 | 4.19/3.25, 3.86/3.35, 3.49/3.53 | 74.5/68.5, 78.7/73.4, 77.9/71.9 | 1.08 | 638/422, 640/426, 644/425 | 0.66 |

## The main job's cases

`strong` begins half way and at 3%, and the others at three tenths. The gang's later points took 69 to 75 s by the clock with the old program, and 54 to 58 with the new. Its peak is that of the fullest node.

| Case | Layout | Sites | Points | Anchors | First point | Later points | Gain | Peak MB | Growth |
|---|---|---|---|---|---|---|---|---|---|
| `strong-6104471` | strong | 400,000 | 2 | 1/1 | 101/83.3, 81.9/74.5, 87.4/83.7 | 42.2/37.9, 43/34.4, 43.7/34.3 | 1.25 | 3210/3214, 3208/3653, 3273/3427 | 1.05 |
| `strong-6104471` | strong | 200,000 | 3 | 2/2 | 32.4/35.5, 25.4/24.4, 31.4/22.1 | 88/60.1, 73.7/54.8, 73.1/56.5 | 1.34 | 2704/1475, 2770/1461, 2729/1500 | 0.55 |
| `medium-6104471` | medium | 200,000 | 7 | 1/1 | 39.4/38.9, 31.3/25.4, 32.3/24.2 | 103/83.6, 92.5/78, 98.3/84 | 1.19 | 1460/1458, 1450/1470, 1459/1465 | 1.00 |
| `cities-6104471` | cities | 100,000 | 5 | 1/2 | 24.4/22.6, 16.5/21.5, 17.5/15.7 | 43.1/41.3, 37.5/36.9, 41.7/44.5 | 1.02 | 880/855, 840/853, 840/861 | 1.02 |
| `cities-6104471` | cities, on four nodes | 200,000 | 16 | 1/2 | 40.3/35.1, 41.6/37, 42.7/35 | 272/212, 284/222, 276/225 | 1.28 | 845/842, 848/851, 854/807 | 1.00 |

## A first point with its gradient

| Case | Layout | Sites | Points | Anchors | First point | Later points | Gain | Peak MB | Growth |
|---|---|---|---|---|---|---|---|---|---|
| `drawn-6104473-0` | uniform | 100,000 | 1 | 1/1 | 17.9/15.3, 17.1/14.5, 17.6/15.6 |  | 1.17 | 796/775, 786/756, 788/748 | 0.96 |
| `drawn-6104473-1` | cities | 100,000 | 1 | 1/1 | 22.3/21, 23.2/20.1, 25.9/20 |  | 1.15 | 885/874, 882/859, 872/859 | 0.99 |
| `drawn-6104473-2` | roads | 50,000 | 1 | 1/1 | 16.2/18.5, 16.3/13.7, 17.7/16.6 |  | 1.07 | 545/567, 540/556, 553/584 | 1.04 |
| `drawn-6104473-3` | swaths | 100,000 | 1 | 1/1 | 19.1/19.6, 21.6/17.2, 24.6/19 |  | 1.26 | 857/844, 820/831, 839/832 | 0.99 |
| `drawn-6104473-4` | raster | 100,000 | 1 | 1/1 | 38/30.7, 33.8/32.6, 36.2/29.6 |  | 1.22 | 1745/1643, 1744/1652, 1745/1671 | 0.95 |
| `drawn-6104473-5` | stations | 100,000 | 1 | 1/1 | 6.79/7.13, 7.27/7.34, 8.1/7.24 |  | 0.99 | 429/433, 444/432, 430/433 | 1.01 |
| `drawn-6104473-6` | sphere | 100,000 | 1 | 1/1 | 37.2/28.8, 38.9/30.5, 36.1/32.1 |  | 1.28 | 869/907, 912/918, 897/928 | 1.03 |
| `drawn-6104473-7` | slab | 50,000 | 1 | 1/1 | 44.6/38.2, 47.4/41.2, 47.5/36.1 |  | 1.17 | 951/869, 893/863, 885/847 | 0.96 |

## Whole fits, a map and small data

The fits have standard errors and a mean. That of 500 sites was made five times on one node. The map has 100,000 cells. The last two rows begin at the start of a path.

| Case | Layout | Sites | Points | Anchors | First point | Later points | Gain | Peak MB | Growth |
|---|---|---|---|---|---|---|---|---|---|
| `medium-6104471` | medium, a fit | 100,000 | 1 |  | 32.3/27.1, 31.3/32.1, 30.1/29.4 |  | 1.02 | 888/904, 890/893, 884/879 | 1.00 |
| `cities-6104471` | cities, a fit | 20,000 | 1 |  | 12.9/11.9, 13.1/11.5, 13.3/12.3 |  | 1.08 | 378/333, 374/333, 353/340 | 0.89 |
| `drawn-6104474-6` | sphere, a fit | 20,000 | 1 |  | 9.76/10.6, 10.4/8.8, 9.26/10.2 |  | 0.92 | 355/369, 330/366, 336/333 | 1.04 |
| `medium-6104471` | medium, a fit | 500 | 5 |  | 0.59/0.5, 0.65/0.47, 0.62/0.46 | 2.49/2.37, 2.6/2.26, 2.91/2.24 | 1.15 | 127/139, 128/135, 130/137 | 1.05 |
| `medium-6104471` | medium, a map | 100,000 | 1 | 1/1 | 44/35.6, 44.3/37.3, 42.5/40.6 |  | 1.19 | 1060/1052, 1047/1021, 1058/1053 | 0.99 |
| `medium-6104471` | medium | 500 | 117 | 0/0 | 0.05/0.06, 0.05/0.05, 0.05/0.05 | 3.56/3.43, 3.54/3.41, 3.58/3.42 | 1.04 | 97/110, 98/105, 98/105 | 1.07 |
| `medium-6104471` | medium | 20,000 | 56 | 9/7 | 1.54/1.63, 2.03/2.01, 1.99/1.58 | 77.2/69.3, 77.5/73.3, 78.7/70.2 | 1.11 | 508/535, 518/554, 519/523 | 1.05 |

## The answers

No point failed. The log-likelihoods were at most 0.39 of the sum of their bounds apart, and the gradients and the map's means and variances under 0.01. The fits took equally many evaluations, and their maxima were within 4e-5.
The cubes and the early stations took further attempts, equally many with both programs: 8, 4 and 3.

## The roads

`drawn-6104472-2` is there at a smoothness of 1.3 to 1.7, with a nugget of 2e-5 of the variance. These are single runs on a busy machine with AVX-512. The last two programs are `quick` builds.

| | 2bd36ceb | 49cfcac6 | 0df881fa |
|---|---|---|---|
| The first point: core-seconds, and the bound | 21, 3.21e-9 | 19, 3.45e-9 | 21, 3.45e-9 |
| The second | 30, 3.60e-9 | 52, 3.86e-9 | 56, 3.79e-9 |
| The third | 34, 4.96e-9 | 121, after an attempt with 5.1e-9 | 101, after an attempt with 5.2e-9 |
| Peak MiB | 2,578 | 4,110 | 4,111 |
| With the sites rotated: the second point's bound, and peak MiB | 4.995e-9, 999 | | 3.15e-9, 1,996 |

So the loss came between 2bd36ceb and 49cfcac6. The first bound is 7% larger for the same flops, with the sites rotated too, and the old program only just passes.
**The cause is 474f450e,** which [drops each cell's highest degrees](../decisions/kernels-in-place.md) from a series. Each side may add a fifth of the pair's tolerance on top of it (`OF_A_SIDE`).
With that share at zero, a build of 1aee500a had a first bound of 3.22e-9, and after the second point a peak of 2,474 MiB. The third point was not run.
Without the rounding of pairs to a step, or of moments, the first bound stayed at 3.43e-9 or 3.44e-9.

**The mend.** The expansions take far more than their share of the bound here, so the probes have little room. A little less of it doubles their number, and a second pass with 254 takes the time and the memory.

| What the two cells' highest degrees may add, each | The expansions' term at the first point, in tolerances | Probes of the second pass at the next | Peak MiB |
|---|---|---|---|
| a fifth of the tolerance, on top of it | 0.245 | 254 | 4,485 |
| at most a fifth, and only what the order has left | 0.234 | 254 | 4,603 |
| nothing, as in 2bd36ceb | 0.200 | 126 | 2,641 |
| **a twentieth, and the order gets nine tenths** | 0.196 | 126 | 2,681 |

*Wrong guess:* that keeping within the tolerance would be enough. The order alone uses about half of it in the mean, so filling the rest adds nearly as much as before.

With the last row, a `quick` build took turns with 2bd36ceb, once, with AVX2 on a busy machine. The three points took 40, 62 and 167 core-seconds against 48, 77 and 180, and the peak was 2,858 MB against 2,793. The third took a second attempt with both.
This case is still near that step in the probes, since the policy never aims the expansions tighter than at first.

Three stretches of 20 points on the sphere, at 20,000 sites, gained 1.46, 1.11 and 1.03 (`bench/paths.py --seed 7301 --sites 20000 --start 0.2 --points 20 sphere`, and the next two seeds). Their peaks were 530, 534 and 420 MB, against 713, 540 and 375.

## What this cannot show

- Nothing ran at 800,000 sites or on separate machines, no timed run had AVX-512, and the tile Cholesky was not timed.
- Most stretches are a small part of a path, so they say little about how often a point misses.
- An error that both programs share would not show.
