# The tile Cholesky on a gang: listed updates, and fewer bytes

> Outlines, pairs in fixed point and sweeps in three parts; why placement and the far field did not help.

**Problem.** At 150,000 sites on 42 one-core machines the whole factor took 12.6 s, was 56% idle and moved 7.3 GB.

Figures are from [the model of a gang](sparse-factor.md#the-model): `cargo run --release --example gang -- DATA.csv NODES`, with data from `cholla simulate --seed 5`.
Bytes and notes are exact. Seconds are modelled, from one run each on a busy machine, and are good to about 10%. The model is harder than those real machines were: it gave 16.5 s and 10.2 GB.

| Medium | 50,000 sites on 42 nodes | 150,000 on 42 | A cube of 40,000 on 28 |
|---|---|---|---|
| as it was | 5.2 s, 3.24 GB | 16.5 s, 10.2 GB | 8.9 s, 5.84 GB |
| fixed point, whole rows, no padding | 4.6 s, 2.34 GB | | 7.6 s, 4.10 GB |
| and lists, and three parts | 3.5 s, 1.76 GB | 10.9 s, 5.59 GB | 7.0 s, 3.61 GB |
| and reading ahead | 3.6 s, 1.76 GB | 10.2 s, 5.58 GB | |

The bounds did not move. On 24 drawn cases of 13,000 and 16,000 sites in four layouts, with smoothness up to 2.5 and nuggets down to 1e-6, both builds passed at the first attempt, and three real nodes moved a quarter less.

## On real nodes

28 one-thread nodes on one quiet EPYC with 32 virtual cores, three runs of each build in turn: `bench/gangs.py run --nodes 28 --gangs 28 --sites 50000 150000 --precisions mixed --seed 20270108`.

| | Seconds | Moved, GB | Task seconds | Idle | A node's peak memory, MB |
|---|---|---|---|---|---|
| 150,000 sites, a64845c3 | 12.1 to 12.5 | 8.2 to 8.3 | 253 to 270 | 22 to 25% | 564 to 579 |
| 17636530 | 10.5 to 11.6 | 4.4 to 4.5 | 224 to 243 | 23 to 26% | 503 to 508 |
| 50,000 sites, a64845c3 | 2.6 to 2.9 | 2.7 | 43 to 50 | 38 to 42% | 304 to 309 |
| 17636530 | 2.3 to 2.5 | 1.4 | 41 to 44 | 35 to 36% | 270 to 272 |

**So the bytes fell by 46%, but the time by only 5 to 15%.** Bytes are cheap within one machine, and its nodes were hardly idle. Their tasks took 2.4 times as long as in the model, which had one core of another machine to itself.
Shared cores and memory are the likely cause: an open tile is 1.2 MB, and is read again for every 32 pairs. Separate machines, which the model stands for, were not tried.

## Where the bytes were

Of the 10.2 GB, the updates read 3.7 from the coarse level's 24 columns, 1.4 from the fine level, and 0.8 of diagonal tiles. The sweeps read 1.2 GB of the factor, and **3.0 GB of vectors.**

| Change | Gain by itself, at 150,000 sites |
|---|---|
| The first sweep has one vector, which travelled in a tile of 32 rows. It now leaves its padding behind | 0.7 GB |
| A node fetched a tile of its own row in half, then in single, then whole. It now reads it whole at once | 0.6 GB, counted from a list of all reads |
| Pairs in fixed point | 30 to 35% of every tile of low rank |
| Three parts to a block of a sweep | 1.9 GB, counted by class and stage |

**Fixed point.** A pair needs from 1 to about 35 bits, and had 16, 32 or 64, of which 5 to 11 were an exponent. The entries of a vector are of like size, so they can share one scale. A pair now has one to seven bytes an entry.
Dense tiles keep their floating formats, and a narrowed copy is still named after the format that it is as accurate as.

**Three parts.** A sum must be taken in the same order on any gang, so one node summed all that a block gets, and every node read every block. But any *fixed* split is allowed. The usual grid has three columns, so part `p` takes the blocks that are `p` modulo 3.
*A mistake:* on a grid of seven columns the parts at first went round all of them. That moved 13.8 GB on 128 nodes, against 10.2 when each node keeps to one part.

## Lists

*Options.* Norms predicted from distances and the pilot would have to hold for every model and density. Norms from a fit's last evaluation do nothing for a first point, and would have to be stored. **Chosen:** the factor's own earlier tiles.
A tile's [shields](sparse-factor.md#shields) already said whether it vanishes, and they also bound its norm if it does not. A row's *outline* collects those bounds, and a chain lists the updates whose two bounds have a product above the rule's threshold.

| The factor alone, at 150,000 sites on 42 nodes | Listed updates | Ends after |
|---|---|---|
| every update | 5 million | 11.9 s |
| by the shields | 1.9 million; 0.85 once the outline has the true norms of its early columns | 8.7 s |
| those that really run, from an earlier run | 0.40 million | 7.5 s |

The lists missed 31 updates, none over five budgets. The check needs no lemma for that, as it measures whatever factor is stored. After a wide miss the next attempt has no outlines, and after a narrow one its smaller budget lengthens the lists.

*What failed.* Shields are several tiles nearer than the tile that they bound, so they overstate it. We tried the largest norm among all known tiles that are about as far away, in any direction. That listed 0.51 to 0.71 million, but the squares of what it missed came to 1 to 11 times the whole budget, and to 52 times in a cube. With shields they are under 0.03.

*The sweeps have no lists.* They wait only for blocks whose tile has not vanished, so their 125 hops each are true ones. But the backward sweep asked for a tile only once its block was solved.
It now *reads ahead*, if the receive budget has room to spare, and takes 2.0 s where it took 2.5.

## The width

The forecast's traffic and waits were fitted again, to the model on 4 to 256 nodes. Admission takes a gang's width from them.

| 150,000 sites, before reading ahead; nodes: | 8 | 18 | 42 | 128 | 256 |
|---|---|---|---|---|---|
| the model, seconds | 23.5 | 15.5 | 10.9 | 8.1 | 8.4 |
| the model, GB | 2.9 | 3.5 | 5.6 | 10.2 | 14.4 |

## What did not pay

- **Placement.** A tile reaches five of the map's nineteen tiles, and a coarse column reaches all, so little is local. From a list of all reads at 150,000 sites, the updates and solves move 5.7 GB on the grid of 14 by 3, 9.2 on 42 by 1, and 5.4 if a tile lives halfway between its two cells.
  Taking one coordinate from each cell, as the neutral-territory methods of molecular dynamics do, gave 4.6. It has no three columns for the sweeps, and needs the cost of each tile beforehand.
- **More levels.** With levels that grow 3, 4, 7 and 16 times, 50,000 sites moved 4.75, 4.10, 3.54 and 3.24 GB.
- **Other tiles.** At 150,000 sites, tiles of 256, 384 and 512 took 13.1, 10.9 and 11.3 s.
- **Priorities, once more.** Wider critical bands, urgent pulls near the diagonal, priority by row, twice the open tiles, stints of 8 and a window of 1 MiB each changed the run by less than the noise. The critical path runs through the slowest machines, which are busy.

## The far field for this check

It would replace 25 of about 80 core-seconds at 150,000 sites on one node. On 42 nodes the product hides behind the backward sweep. It does not apply to time, and a solid of this size would not choose it.

It is not built, since a term is missing. The second-order check has its trace from the true entries. Here the probes give the trace, so the operator's error `R` enters at first order: `|tr U'RU| ≤ κ‖R‖`, with `κ` of Lemma 10.
Interpolation can be made small enough. But Lemma 14 bounds the rounding of an interpolated entry by Lebesgue constants, and `‖R‖` by `N` times that. We estimate `Nκ` at 1.6e10 and such an entry at 1e-14, which is all of the tolerance, and `Nκ` grows faster than the tolerance does.
Neither figure was measured. A bound by the 2-norms of the interpolation should lose far less.

## What is left

- The arithmetic is nearly as it was: on one node the cube takes 31.5 s where it took 34.8, in one run each. Leaving out the last pass of a compression gained 3% of the factorization, which is within the noise. Far tiles have a few pairs, and yet take all their updates dense.
- The two last sweeps take a third of the time on 42 nodes, and half on 128.
- A node still fetches another row's tile in up to three forms. If a finer copy only added bytes to a coarser one, the updates would move about a sixth less.
- Diagonal tiles are 0.8 GB. Nearly half of that is copies in half precision, for solving tiles of a few pairs.
