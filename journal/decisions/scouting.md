# Scouts: not computing the tiles that will vanish

> The former way not to compute the tiles that will vanish; shields have replaced it. It concerns the whole tile factor.

*[Shields](sparse-factor.md#shields) have since replaced the scouts.*

**Problem.** At 51,200 sites (medium), 11,303 of 20,100 tiles ended as nothing, after taking 35% of the factorization's
time. They vanish by cancellation, so the norms of their inputs do not give them away.

## Options

1. *The fit's last evaluation.* Free, but a tile once dropped is never measured again, and the bits would depend on
   history. Not built.
2. *The coarser column over the same ground:* if that tile vanished, so does this. Free and safe, but coarse columns reach
   much further, so it would catch few at the sizes that matter most. Not built.
3. *A radius.* Wrong wherever the density varies. Not built.
4. **Run the tile's updates on 32 of its rows and columns.** A sixty-fourth of the arithmetic, with the same rule and
   kernels. Each finished tile has a small *sample* tile, so scouts do not fetch whole tiles. Chosen.

| One process, side by side on a shared machine; ns of CPU for each entry | Without | With |
|---|---|---|
| medium, 25,600 | 35.6 | 33.5 |
| medium, 51,200 | 37.3 | 30.0 |

Updates at 51,200 fell from 0.84 / 1.35 / 4.07% (double / single / 16-bit) to 0.54 / 0.85 / 2.17%. Samples take about 10%
more memory. Below 64 tiles a side there are no scouts. On the first 40,000 CO2 rows few tiles vanish, and scouts gain little.

## What went wrong

- **Evenly spaced rows failed on cities:** a second attempt, 55 s of CPU against 38. A few rural sites carry a far tile's
  norm. Taking the *loneliest* site of each stretch cured it, and overstates a tile about twofold, which the threshold allows for.
- **Short ranges failed twice over** (range 0.005: three attempts). Two tiles that touch have a few large entries along the
  border, and the sample misses them at any budget. Now, if the gap between their bounding boxes allows an entry
  eight times the largest seen, that entry is assumed. Eighteen cases with ranges from 0.001 to 0.04 then passed at once.
- **The factor's bits depended on the grid,** because a scout left out its own window's columns. A review found it. It
  now leaves out twelve columns on any grid.

In the first two the check stopped every wrong guess. Time was lost, and no answer.
