# The order of the sites

> Coarse to fine. It concerns the whole tile factor.

**Problem.** The order decides how much of the factor is small enough to skip. The design proposed a Hilbert curve
with every fourth site moved to an earlier level. A Hilbert curve needs a grid, which an outlier or a tight cluster
defeats, and its runs of 256 sites are ragged shapes.

**Chosen.** Levels picked by density-weighted maximin. The first is one tile and each later one about 16 times the
last. Each level is cut into k-d cells that are exactly tiles, strips and panels. It uses only comparisons and
correctly rounded arithmetic, so every CPU finds the same order.

## Counting work

`examples/orderings.rs` at commit c785486 factors with real rounding under a hand-set rule like the design study's.
Figures are percent of dense double work, with single and half counted at one half. Tile 256.

| Order | medium 25,600 | cities 25,600 | medium 51,200 | cities 51,200 |
|---|---|---|---|---|
| Hilbert, every 4th (the design) | 17.3 | 14.1 | | |
| one k-d order, every 4th | 19.8 | 15.5 | | |
| the same, each level recut into whole tiles | 16.3 | 13.6 | 8.9 | 6.7 |
| site nearest each cell's centre, ratio 2 | 23.4 | 19.2 | | |
| ratio 4 | 16.2 | 13.4 | | |
| ratio 10 (25,600) or 16 (51,200) | 13.0 | 10.4 | 7.1 | 5.4 |
| maximin, ratio 4 | 15.6 | 11.6 | | |
| maximin, ratio 8 | | | 7.5 | 5.6 |
| maximin, ratio 16 | | | 6.8 | 5.2 |
| maximin, ratio 32 | | | 8.2 | 6.5 |

- I expected a k-d order to beat Hilbert by itself. It loses, because it jumps between cells. It wins only once no
  tile straddles a jump.
- I expected the choice of sites to matter most. The ratio mattered more.
- The first level should be one tile. At 51,200 sites, levels ending after 1 and 13 tiles cost 6.8; after 2 and 16, 7.5;
  after 1, 4 and 20, 7.3. At 4,096 sites, one coarse tile costs 45, and ratio 4 costs 56.
- At 24,576 sites, maximin with ratio 10 against recut every-4th: cube 29 against 34, sphere 16 against 21, NO2 19
  against 24, Argo 14 against 20, CO2 15 against 21.

## Plain maximin has a cliff

Maximin spreads picks by area, not by sites. So I tried 30,000 sites with 80% in one spot of radius 0.01, in whole
evaluations on one node with 8 threads. A site's merit is its squared gap over its strip's diameter to a power.
Shares of updates in double / single / half, percent:

| Power | one hot spot, 30,000 | cities, 51,200 | medium, 51,200 |
|---|---|---|---|
| recut every-4th | 2.7 / 6.5 / 19.0 | 0.64 / 1.67 / 3.65 | 0.93 / 1.61 / 5.22 |
| 0 (plain) | **15.0 / 41.7 / 13.5** | 0.60 / 1.68 / 3.18 | 0.78 / 1.33 / 4.69 |
| 1 | 2.5 / 10.5 / 40.8 | 0.50 / 1.32 / 2.71 | 0.78 / 1.33 / 4.60 |
| 1.5 | 1.9 / 5.8 / 25.1 | | |
| 2 (by sites) | 2.1 / 5.4 / 20.6 | 0.49 / 1.49 / 3.52 | 0.78 / 1.33 / 4.66 |

Plain maximin took 98 core-seconds on the hot spot, against 28. Power 1.5 is the compromise: on cities at 25,600 it gave
1.08 / 2.49 / 4.74, power 2 gave 1.07 / 2.72 / 5.57 and every-4th 1.63 / 3.70 / 6.67. The Xeon was busy, so times
scattered by more than these differences: the same order took 0.33 and 0.87 core-seconds at 4,000 sites. I chose on counts.
