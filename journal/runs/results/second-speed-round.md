# The second round of speed work, against ff42fc08

Release builds took turns on 32 AMD EPYC cores without AVX-512, ff42fc08 first, with the commands of [the manual](earlier-figures.md) as it was at 007a1d86. These are all the runs, in order. The seeds were new.

## 800,000 sites on 28 nodes

| Build | Evaluation | Seconds | Core-seconds | Idle, % | GB moved | Peak MB |
|---|---|---|---|---|---|---|
| ff42fc08 | first | 14.53, 11.31, 12.00 | 298, 229, 247 | 12, 13, 12 | 5.40, 5.36, 5.35 | 959, 973, 948 |
| | second | 5.86, 6.24, 6.57 | 133, 146, 148 | 18, 15, 18 | 2.00, 2.03, 1.85 | 959, 974, 949 |
| | third | 5.13, 5.19, 5.49 | 119, 124, 128 | 16, 13, 16 | 1.36, 1.24, 1.22 | 959, 974, 949 |
| 5cba0894 | first | 9.31, 9.67, 9.30 | 194, 210, 200 | 15, 11, 12 | 5.65, 5.63, 5.67 | 1,103, 1,110, 1,075 |
| | second | 5.21, 5.33, 5.34 | 116, 122, 123 | 18, 16, 16 | 2.92, 2.79, 2.69 | 1,103, 1,110, 1,075 |
| | third | 4.45, 4.64, 4.43 | 100, 105, 107 | 19, 18, 13 | 2.21, 2.16, 2.19 | 1,103, 1,110, 1,075 |

Each answer came at the first attempt, and had the same bits in all three runs.

| Log-likelihood | ff42fc08 | 5cba0894 |
|---|---|---|
| first | -246479.36809943127 | -246479.36810059 |
| second | -246724.97708704375 | -246724.97708801494 |
| third | -246565.06797560106 | -246565.06797461412 |

## Whole fits

| Sites | Build | Seconds | Core-seconds | Evaluations | Maximum |
|---|---|---|---|---|---|
| 500 | ff42fc08 | 1.52, 1.52, 1.54 | 1.52, 1.51, 1.53 | 1 | -434.87802 |
| | 5cba0894 | 0.55, 0.57, 0.56 | 0.56, 0.59, 0.57 | 1 | -434.87804 |
| 20,000 | ff42fc08 | 2.55, 2.53, 2.61 | 41.1, 40.3, 41.8 | 2 | -8945.04473 |
| | 5cba0894 | 1.23, 1.24, 1.35 | 15.5, 15.7, 16.5 | 2 | -8945.04459 |
| 800,000 | ff42fc08 | 65.0, 64.3, 66.1 | 903, 855, 889 | 3 | -246476.10403 |
| | 5cba0894 | 29.5, 29.3, 29.6 | 673, 667, 668 | 2 | -246476.10408 |

## Stretches of paths

Three seeds ran side by side. The limit of 110 s was too short, and the script prints in order, so one slow layout hid all after it. Of ff42fc08's stretches without gradients only one was printed.
The cores waited for the host 13, 0 and 1 s in all in its runs, and 13, 33 and 23 s in those of e3556cff. No layout that was printed had a wrong answer, a refusal or a second attempt.
Where a seed ended, 54 to 63 of its 81 log-likelihoods had been compared with those of ff42fc08. Gradients were not compared.

| Seed | Layout | Core-seconds: ff42fc08 | e3556cff | Peak MB: ff42fc08 | e3556cff |
|---|---|---|---|---|---|
| 58211 | uniform | 48.6, 41.1, 45.6 | 30.6, 34.2, 32.5 | 567, 569, 569 | 510, 510, 502 |
| | cities | | 88.0 | | 874 |
| | roads | | 27.2 | | 504 |
| | swaths | | 32.2 | | 540 |
| | raster | | 58.6 | | 775 |
| | stations | | 8.7 | | 209 |
| | sphere | | 39.6 | | 588 |
| | slab | | 66.8 | | 860 |
| | co2_airs | | 42.0 | | 504 |
| 58212 | uniform | | 71.2, 76.5, 72.9 | | 1,005, 1,000, 1,006 |
| | cities | | 69.1, 67.1, 61.4 | | 786, 788, 784 |
| | roads | | 38.5, 39.3, 38.0 | | 527, 500, 535 |
| | swaths | | 37.3, 41.8, 39.5 | | 540, 579, 573 |
| | raster | | 30.0, 35.5, 32.0 | | 535, 506, 535 |
| | stations | | 4.0, 3.7, 4.3 | | 171, 205, 173 |
| | sphere | | 19.6, 22.7, 22.4 | | 502, 498, 500 |
| | slab | | 52.1, 55.7, 52.3 | | 638, 638, 643 |
| | co2_airs | | 45.3, 48.4, 48.1 | | 519, 504, 504 |
| 58213, gradients | uniform | 43.9, 34.8, 40.4 | 38.2, 41.5, 39.6 | 632, 634, 636 | 574, 538, 540 |
| | cities | 39.9, 33.9, 34.6 | 24.7, 28.7, 25.3 | 641, 640, 607 | 506, 506, 507 |
| | roads | 56.0, 45.4, 49.7 | 53.1, 61.1, 53.3 | 672, 705, 706 | 957, 1,003, 970 |
| | swaths | 52.9, 41.6, 47.7 | 41.5, 45.9, 41.6 | 665, 634, 662 | 576, 583, 575 |
| | raster | 54.9, 45.4, 50.2 | 40.5, 43.1, 39.0 | 1,004, 1,020, 1,018 | 538, 538, 540 |
| | stations | 11.9, 9.7, 13.4 | 10.5, 9.5, 10.4 | 470, 483, 470 | 353, 372, 330 |
| | sphere | stopped, 67.8, 72.6 | 63.4, 62.0, 57.3 | stopped, 873, 875 | 638, 614, 611 |
