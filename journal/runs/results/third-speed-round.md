# The third round of speed work, against ff42fc08

Release builds took turns on 32 AMD EPYC cores without AVX-512, ff42fc08 first, with the commands of [the manual](earlier-figures.md). These are all the runs, in order. The seeds were new.

**The host was busier during the runs of ff42fc08, so the first two sections flatter the gain.** The cores waited for it 55, 92 and 41 s in all, out of about 1,900 core-seconds. In the runs of 1a836624, which included the paths, they waited 5, 5 and 45 s.
On other data, in [the second round](second-speed-round.md), ff42fc08 was about a fifth quicker.

## 800,000 sites on 28 nodes

The seed is 84620, here and for the fits.

| Build | Evaluation | Seconds | Core-seconds | Idle, % | GB moved | Peak MB |
|---|---|---|---|---|---|---|
| ff42fc08 | first | 15.50, 14.05, 11.93 | 331, 300, 245 | 9, 10, 12 | 5.62, 5.58, 5.66 | 999, 1,003, 997 |
| | second | 6.56, 7.52, 6.12 | 160, 184, 148 | 11, 11, 12 | 1.16, 1.20, 1.20 | 999, 1,003, 997 |
| | third | 7.67, 7.64, 6.38 | 188, 189, 151 | 12, 11, 15 | 1.78, 1.80, 1.92 | 999, 1,003, 997 |
| 1a836624 | first | 10.41, 10.76, 10.69 | 233, 242, 242 | 15, 15, 14 | 3.73, 3.75, 3.74 | 853, 853, 844 |
| | second | 4.71, 4.51, 4.34 | 105, 103, 101 | 18, 15, 14 | 1.12, 1.11, 1.10 | 853, 853, 845 |
| | third | 4.39, 4.45, 4.48 | 106, 103, 106 | 13, 16, 14 | 0.96, 1.02, 0.96 | 853, 853, 845 |

Each answer came at the first attempt, and had the same bits in all three runs. The two builds differ by at most 4e-11 of the log-likelihood.

| Log-likelihood, and its bound | ff42fc08 | 1a836624 |
|---|---|---|
| first | -245906.23582612426, 1.1e-9 | -245906.23582665552, 9.6e-10 |
| second | -246237.02545778416, 2.7e-9 | -246237.02545288217, 1.6e-9 |
| third | -246339.41723699967, 1.1e-9 | -246339.41724500147, 1.9e-9 |

## Whole fits

All converged.

| Sites | Build | Seconds | Core-seconds | Evaluations | Maximum |
|---|---|---|---|---|---|
| 500 | ff42fc08 | 1.76, 1.86, 1.63 | 1.77, 1.87, 1.62 | 1 | -436.307508 |
| | 1a836624 | 0.64, 0.60, 0.67 | 0.66, 0.61, 0.68 | 1 | -436.307506 |
| 20,000 | ff42fc08 | 3.15, 2.96, 2.62 | 44.2, 46.4, 42.0 | 2 | -9033.116685 |
| | 1a836624 | 1.29, 1.27, 1.37 | 15.8, 15.7, 16.4 | 2 | -9033.116660 |
| 800,000 | ff42fc08 | 81.4, 84.9, 76.2 | 1,172, 1,212, 1,144 | 3 | -245901.833346 |
| | 1a836624 | 23.8, 23.7, 25.7 | 486, 469, 507 | 2 | -245901.832307 |

## Stretches of paths

All 27 cases ran side by side, each in a process of its own. The two builds took each point in turn, so the host slowed both alike.
Eight of the slabs' nine runs were stopped after 185 s. Their figures are for the points that both builds had ended, whose count is in brackets, and their answers were not compared.
All 892 other answers were compared between the builds, with their gradients, and none was wrong or refused. Only the stations of seed 84621 took a further attempt, once in each run of either build.

| Seed | Layout | Core-seconds: ff42fc08 | 1a836624 | Peak MB: ff42fc08 | 1a836624 |
|---|---|---|---|---|---|
| 84621 | uniform | 29.6, 36.7, 36.8 | 22.5, 21.1, 24.9 | 569, 569, 569 | 510, 516, 507 |
| | cities | 29.9, 32.8, 34.4 | 19.0, 18.7, 20.2 | 604, 609, 602 | 502, 519, 515 |
| | roads | 31.3, 29.6, 32.7 | 18.8, 21.4, 20.7 | 574, 573, 571 | 498, 506, 511 |
| | swaths | 44.1, 55.5, 52.6 | 23.7, 28.1, 31.3 | 779, 786, 781 | 585, 564, 567 |
| | raster | 25.2, 27.4, 27.9 | 11.8, 16.1, 15.9 | 538, 546, 546 | 481, 490, 482 |
| | stations | 1.3, 1.4, 1.4 | 1.5, 1.4, 1.5 | 168, 149, 123 | 141, 140, 147 |
| | sphere | 54.7, 71.6, 70.7 | 29.6, 32.1, 33.9 | 782, 784, 773 | 542, 557, 553 |
| | slab | 72.3, 82.8, 74.5 (5) | 52.0, 56.1, 57.5 (5) | 812, 816, stopped | 974, 991, stopped |
| | co2_airs | 40.8, 48.3, 47.4 | 21.3, 22.9, 21.5 | 748, 743, 737 | 541, 509, 528 |
| 84622 | uniform | 23.2, 29.5, 27.9 | 11.8, 16.2, 15.4 | 579, 582, 581 | 500, 493, 485 |
| | cities | 24.5, 24.4, 28.5 | 17.5, 19.4, 20.9 | 577, 571, 577 | 502, 498, 507 |
| | roads | 51.2, 62.4, 66.6 | 37.0, 45.4, 46.0 | 810, 812, 805 | 794, 810, 817 |
| | swaths | 16.8, 22.4, 22.3 | 13.7, 17.1, 19.6 | 548, 569, 569 | 680, 676, 709 |
| | raster | 32.6, 36.6, 40.3 | 28.8, 30.1, 33.9 | 578, 576, 579 | 872, 873, 879 |
| | stations | 0.8, 0.8, 0.8 | 0.7, 0.7, 0.8 | 134, 136, 137 | 143, 143, 143 |
| | sphere | 39.4, 40.0, 42.4 | 15.8, 18.1, 17.3 | 677, 683, 682 | 466, 483, 470 |
| | slab | 73.7 (4), 65.0 (3), 64.2 (3) | 64.3 (4), 57.7 (3), 58.0 (3) | stopped, stopped, stopped | stopped, stopped, stopped |
| | co2_airs | 47.2, 54.0, 58.0 | 22.6, 24.0, 24.7 | 682, 688, 687 | 516, 504, 509 |
| 84623, gradients | uniform | 47.0, 54.5, 57.6 | 25.8, 25.4, 29.8 | 1021, 1022, 1019 | 540, 534, 554 |
| | cities | 35.0, 44.0, 42.1 | 22.4, 24.3, 27.7 | 674, 676, 675 | 536, 589, 587 |
| | roads | 27.7, 30.0, 30.3 | 16.3, 21.4, 20.8 | 630, 638, 639 | 555, 545, 572 |
| | swaths | 20.9, 24.6, 22.0 | 13.6, 16.1, 14.9 | 602, 603, 602 | 501, 485, 500 |
| | raster | 24.7, 26.7, 28.0 | 15.1, 16.4, 18.3 | 653, 666, 653 | 539, 542, 509 |
| | stations | 0.9, 0.9, 0.9 | 0.7, 0.6, 0.8 | 130, 130, 130 | 135, 135, 133 |
| | sphere | 35.2, 35.2, 37.7 | 13.0, 14.1, 14.5 | 789, 790, 785 | 477, 501, 491 |
| | slab | 55.9 (2), 58.6 (2), 63.8 (2) | 23.6 (2), 26.8 (2), 27.2 (2) | stopped, stopped, stopped | stopped, stopped, stopped |
| | co2_airs | 38.9, 39.0, 49.6 | 20.1, 25.4, 25.0 | 823, 819, 808 | 511, 528, 515 |

The gains' geometric means, with the stopped slabs:

| Seed | All nine | The first six, which lie in the plane |
|---|---|---|
| 84621 | 1.57, 1.67, 1.59 | 1.51, 1.56, 1.49 |
| 84622 | 1.49, 1.47, 1.46 | 1.35, 1.34, 1.30 |
| 84623 | 1.80, 1.77, 1.72 | 1.58, 1.65, 1.49 |

We have not looked into why the raster and swaths of seed 84622, and the slab of 84621, need more memory.
