# The arithmetic of 975e1f4d against 2bd36ceb

> Core-seconds on one node of one thread, along an optimizer's path, with AVX2.

**No gain is shown, every target is missed, and some layouts became slower or larger.** The roads at 200,000 sites take 29% longer. They and the swaths need nearly twice the memory. The two programs' answers agree.

A gain is the old program's median over the new one's, so below 1 the new one is slower. Each figure is a geometric mean over layouts.

| Core-seconds | Target | Gain | By pair of runs |
|---|---|---|---|
| Stretches of paths at 200,000 sites | 1.5 | 0.92 | 1.07, 0.91, 0.92 |
| Earlier stretches at 100,000 sites | | 0.97 | 1.11, 0.96, 0.97 |
| `strong` and the sphere at 400,000 sites | 1.8, at 800,000 | 0.98 | 1.16, 1.01, 0.98 |
| A first point with its gradient, at 100,000 sites | 1.4 | 1.05 | 1.23, 1.01, 1.01 |
| Whole paths at 3,000 sites | No loss | 0.98 | 1.05, 1.02, 1.02 |

The first points of the stretches, which have no gradient, gained 1.10 at 200,000 sites, 1.10 at 100,000 and 0.99 at 400,000.

**The new program's runs differ by a fifth, and the cause is not known.** For the same points, the host counted 3,772, 4,555 and 4,393 processor seconds. It counted 4,255, 4,361 and 4,251 for the old program. It kept the cores waiting for under 10 s in every run. So a tenth either way in time is uncertain, but even the best run misses every target. The growth of memory is the same in all three runs, and is not traced.

## How it was run

One virtual machine ran nothing else: 32 AMD EPYC cores (family 25, with AVX2 but no AVX-512) and 128 GiB, on a shared host. Two release builds without debug information took three turns each, 2bd36ceb first, with no untimed run. In each turn 30 cases ran side by side, each on a node of its own.

A short script drove both through `Walk` of `bench/paths.py`, as of 975e1f4d, on data that was made once. The first turn began no point after 200 s, and every later turn took the same points. So the costly layouts have fewer than the 14 points that were wanted. This command takes the same stretch of the swaths, with the programs in turn at each point:

    bench/paths.py --against OLD --each --seed 5170341 --sites 200000 --points 9 swaths

The layouts at 100,000 sites are `drawn-5170342-INDEX`, those of the gradients `drawn-5170343-INDEX`, and the small ones `drawn-5170344-INDEX`. Named so, they too take their paths from `--seed 5170341`, as do `co2_airs` and `strong-5170341`. The large sphere has the model of `bench/datasets.py`.

In the tables, a model is the range as a share of the extent, the smoothness, and the nugget as a share of the variance. A cell lists the three runs in order. "Points" includes the first, whose core-seconds include the upload. A loss of a tenth or more is bold.

## 200,000 sites, from three tenths of the way along the path

| Layout | Model | Points | Anchors: old/new | First point: old | New | Later points: old | New | Gain | Peak MB: old | New | Growth |
|---|---|---|---|---|---|---|---|---|---|---|---|
| uniform | 0.03, 0.4, 0.6 | 23 | 1/1 | 24.5, 21.2, 19.8 | 17.2, 18.1, 17.1 | 180.0, 195.1, 190.1 | 169.0, 209.6, 205.5 | 0.93 | 1339, 1308, 1308 | 1312, 1314, 1307 | 1.00 |
| cities | 0.11, 1.6, 0.0007 | 15 | 1/1 | 30.8, 32.0, 27.7 | 27.7, 28.0, 24.3 | 180.6, 186.5, 183.5 | 160.6, 200.0, 182.0 | 1.01 | 1387, 1385, 1438 | 1436, 1430, 1408 | 1.03 |
| roads | 0.27, 0.5, 0.008 | 4 | 3/2 | 77.0, 79.6, 79.5 | 63.3, 78.3, 74.4 | 119.8, 125.1, 122.1 | 129.5, 160.8, 157.5 | **0.78** | 1595, 1559, 1641 | 3187, 2942, 3166 | **1.98** |
| swaths | 0.01, 0.9, 0.0002 | 10 | 1/1 | 49.9, 41.4, 43.0 | 33.7, 42.2, 40.3 | 158.8, 170.3, 168.4 | 166.8, 201.4, 191.0 | **0.88** | 1660, 1679, 1643 | 3082, 3136, 3125 | **1.88** |
| raster | 0.01, 0.4, 0.006 | 16 | 2/1 | 31.2, 28.2, 27.4 | 20.6, 24.1, 23.2 | 180.0, 190.6, 189.8 | 153.1, 195.9, 192.6 | 0.99 | 1919, 1958, 1947 | 1363, 1348, 1356 | 0.70 |
| stations | 0.01, 0.9, 0.004 | 105 | 2/2 | 1.7, 1.5, 1.4 | 1.2, 1.5, 1.3 | 73.3, 75.9, 74.5 | 61.4, 78.2, 77.3 | 0.96 | 422, 432, 435 | 441, 425, 420 | 0.98 |
| sphere | 0.02, 0.9, 0.04 | 10 | 1/1 | 40.0, 40.0, 42.8 | 31.7, 39.8, 39.0 | 166.6, 181.2, 171.7 | 156.9, 194.4, 183.9 | 0.93 | 1471, 1473, 1475 | 1504, 1469, 1515 | 1.02 |
| slab | 0.08, 0.6, 0 | 1 | 1/1 | 210.0, 209.2, 216.5 | 180.6, 221.7, 220.6 |  | |  | 2646, 2550, 2581 | 2678, 2684, 2660 | 1.04 |

The slab had time for only its first point, so it is not in the mean.

## 100,000 sites, from a tenth of the way

| Layout | Model | Points | Anchors: old/new | First point: old | New | Later points: old | New | Gain | Peak MB: old | New | Growth |
|---|---|---|---|---|---|---|---|---|---|---|---|
| uniform | 0.15, 0.6, 0.03 | 32 | 3/3 | 17.0, 15.8, 17.0 | 12.1, 14.0, 12.1 | 187.6, 199.1, 197.5 | 173.1, 209.3, 208.5 | 0.95 | 851, 862, 845 | 863, 858, 878 | 1.01 |
| roads | 0.16, 1, 0.03 | 11 | 5/5 | 29.6, 30.8, 29.2 | 30.6, 31.4, 28.6 | 179.9, 188.8, 184.6 | 156.6, 192.6, 194.3 | 0.96 | 1650, 1684, 1642 | 1660, 1665, 1651 | 1.01 |
| swaths | 0.3, 0.5, 0 | 35 | 5/6 | 13.3, 12.8, 11.6 | 10.6, 11.1, 10.6 | 191.8, 204.8, 200.7 | 177.1, 212.5, 201.6 | 1.00 | 1513, 1521, 1549 | 1106, 1111, 1112 | 0.73 |
| raster | 0.09, 1.7, 0.5 | 37 | 6/4 | 17.3, 14.6, 14.1 | 12.7, 13.3, 12.5 | 183.2, 202.0, 193.7 | 176.8, 220.3, 210.2 | 0.92 | 1044, 1082, 1072 | 1624, 1620, 1580 | **1.51** |
| stations | 0.17, 0.7, 0.003 | 136 | 0/0 | 0.9, 0.6, 0.6 | 0.6, 0.7, 0.8 | 74.1, 75.8, 77.4 | 69.5, 78.8, 74.0 | 1.02 | 183, 183, 183 | 219, 220, 219 | **1.20** |
| sphere | 0.21, 1.3, 0.0007 | 14 | 9/7 | 23.2, 21.6, 23.2 | 17.8, 22.0, 21.3 | 178.5, 189.5, 182.4 | 151.2, 187.5, 190.3 | 0.97 | 1224, 1197, 1227 | 1156, 1136, 1111 | 0.93 |
| slab | 0.07, 0.8, 0.003 | 5 | 4/4 | 50.0, 47.2, 46.9 | 41.2, 50.6, 46.1 | 175.5, 180.2, 178.3 | 150.4, 182.1, 182.0 | 0.98 | 2009, 2016, 2028 | 1925, 2082, 2090 | 1.03 |
| co2_airs | 0.14, 0.5, 2 | 29 | 7/6 | 14.2, 12.3, 12.5 | 9.0, 12.5, 10.9 | 189.5, 196.3, 193.6 | 167.2, 209.6, 206.1 | 0.94 | 1030, 1026, 1013 | 980, 1029, 1027 | 1.00 |

**Neither program finished the first point of the cities** (0.03, 0.8, no nugget), in 235 to 260 s. By then the old one held 7,663, 8,022 and 8,175 MB, and the new one 8,412, 7,755 and 7,983.

## A first point with its gradient, at 100,000 sites

| Layout | Model | Core-seconds: old | New | Gain | Peak MB: old | New | Growth |
|---|---|---|---|---|---|---|---|
| uniform | 0.23, 2.4, 0.004 | 21.8, 19.8, 17.2 | 16.0, 19.9, 17.9 | 1.11 | 797, 786, 776 | 783, 779, 784 | 1.00 |
| cities | 0.17, 0.5, 0 | 35.1, 37.7, 34.9 | 25.2, 34.0, 28.4 | 1.24 | 916, 950, 914 | 919, 930, 932 | 1.02 |
| roads | 0.2, 2.5, 0.0003 | 89.1, 102.1, 95.6 | 91.8, 117.5, 109.0 | **0.88** | 1046, 1051, 1026 | 1913, 2048, 1962 | **1.88** |
| swaths | 0.33, 1.5, 0.05 | 12.5, 10.9, 10.0 | 7.7, 9.1, 9.8 | 1.20 | 641, 614, 605 | 637, 628, 618 | 1.02 |
| raster | 0.03, 0.5, 0 | 30.7, 28.4, 26.8 | 22.8, 30.1, 27.1 | 1.05 | 943, 918, 914 | 924, 916, 962 | 1.01 |
| stations | 0.4, 0.9, 0.3 | 1.8, 1.8, 1.9 | 2.0, 1.8, 1.9 | 0.95 | 238, 240, 240 | 239, 248, 244 | 1.02 |
| sphere | 0.04, 1.9, 0.5 | 37.4, 37.3, 36.6 | 28.4, 40.5, 34.1 | 1.09 | 855, 824, 826 | 819, 857, 832 | 1.01 |
| slab | 0.1, 0.4, 0 | 111.8, 129.2, 110.7 | 98.9, 119.3, 116.7 | 0.96 | 1510, 1538, 1528 | 1515, 1496, 1472 | 0.98 |

## 400,000 sites, from three tenths of the way

| Layout | Model | Points | Anchors: old/new | First point: old | New | Later points: old | New | Gain | Peak MB: old | New | Growth |
|---|---|---|---|---|---|---|---|---|---|---|---|
| strong | 0.3, 0.5, 0.05 | 4 | 1/1 | 95.1, 86.3, 82.5 | 82.6, 101.8, 87.7 | 106.5, 115.8, 109.6 | 87.7, 109.0, 103.5 | 1.06 | 3352, 3167, 3313 | 3550, 3202, 3299 | 1.00 |
| sphere | 0.07, 0.7, 0.1 | 3 | 1/1 | 108.6, 114.2, 103.7 | 97.0, 121.4, 109.7 | 85.0, 89.8, 85.3 | 76.8, 93.2, 93.5 | 0.92 | 2773, 2544, 2763 | 2553, 2695, 2553 | 0.92 |

## Whole paths at 3,000 sites

| Layout | Model | Points | Anchors: old/new | First point: old | New | Later points: old | New | Gain | Peak MB: old | New | Growth |
|---|---|---|---|---|---|---|---|---|---|---|---|
| uniform | 0.05, 0.4, 0.0002 | 86 | 0/0 | 0.4, 0.2, 0.2 | 0.2, 0.2, 0.2 | 16.1, 17.5, 15.9 | 13.5, 17.0, 16.6 | 0.97 | 151, 169, 174 | 154, 175, 178 | 1.04 |
| cities | 0.06, 1.9, 0.1 | 131 | 0/0 | 0.2, 0.1, 0.1 | 0.1, 0.1, 0.1 | 28.4, 27.9, 31.1 | 28.7, 28.4, 27.7 | 1.00 | 153, 157, 166 | 159, 173, 175 | **1.10** |
| sphere | 0.04, 1.5, 0.009 | 149 | 0/0 | 0.6, 0.4, 0.3 | 0.3, 0.4, 0.3 | 41.5, 43.1, 41.6 | 42.4, 41.6, 42.5 | 0.98 | 161, 178, 164 | 173, 167, 184 | 1.05 |

## The answers

No point failed. The stations at 100,000 sites took 14 further attempts in every run of both programs, and no other case took any. At every point that both answered, the log-likelihoods were at most 0.16 of the sum of their bounds apart, and the gradients under 0.01. These are the last points of the larger cases:

| Layout | Sites | Old | New | Greatest gap on the stretch, in bounds |
|---|---|---|---|---|
| uniform | 200,000 | -218005.27922 | -218005.2792 | 0.04 |
| cities | 200,000 | 1333422.9247 | 1333422.9248 | 0.02 |
| roads | 200,000 | 46383.087819 | 46383.087823 | 0.03 |
| swaths | 200,000 | 180385.77092 | 180385.77091 | 0.08 |
| raster | 200,000 | 200978.65905 | 200978.65905 | 0.13 |
| stations | 200,000 | -268143.0848 | -268143.08471 | 0.16 |
| sphere | 200,000 | -69055.320211 | -69055.3202 | 0.02 |
| slab | 200,000 | -33514.738393 | -33514.738393 | 0.00 |
| strong | 400,000 | -12244.470404 | -12244.470405 | 0.03 |
| sphere | 400,000 | -123233.03724 | -123233.03725 | 0.03 |

## What this cannot show

- Nothing here ran with AVX-512, on a gang, or at 800,000 sites, and the tile Cholesky was not timed at a large size.
- Thirty nodes shared the caches and the memory's bandwidth. A node alone on its machine may gain more.
- Each layout has one drawn model at each size, and most stretches are a small part of a path.
- An error that both programs share would not show.

## What was done about it

The lasting weights, the former anchor and the halved probes were then [taken out](../decisions/lasting-weights.md). So these figures are not those of the program that followed, above all for `strong`.
