# The whole factor on many machines: order, shields and regions

> The scattered order, shields, regions, and a model of a gang. It concerns the whole tile factor.

**Problem.** At 800,000 sites on 255 machines the whole factor took 415 s and was 86% idle. [Low rank](low-rank.md) cut its bytes. Three causes were left.
Each tile of a level touched the one before it, so nearly all diagonal tiles formed one chain. Every tile had a [scout](scouting.md), a task that guessed whether it would vanish, and that asked about every
earlier column. And block-cyclic placement sent a tile to nodes all over the map.

## The model

`crates/likelihood/examples/gang.rs` runs the real engines and kernels of a whole gang in one thread. So the bytes, the *notes* (the engines' small messages) and the answer are exact. A task takes
the processor time that it took there. A byte costs each end 6.7 ns of the same core, and each batch that is sent 20 µs. A few machines are up to three times slower than the rest.

For 150,000 sites on 42 nodes it gave 18.5 s and 7.1 GB. Real machines then took 17.6 s and moved 6.9 GB. It overstates the dense factor on the machines of
[earlier runs](../runs/scale.md#one-evaluation-medium-case), which differed only twofold: 17.3 s where they took 10.2, at 50,000 sites on 64.

## What each part gives

Medium case, 50,000 sites in 196 tiles a side, on a grid of 7 by 5 nodes with equal shares. The switches are in the commit "Switches that turn off each part of the sparse factor".

| | Moved, GB | Notes | Seconds |
|---|---|---|---|
| as it was | 12.8 | 782,000 | 19.5 |
| **all changes** | 1.87 | 361,000 | 5.6 |
| without low rank | 10.2 | 367,000 | 15.5 |
| in the k-d order | 1.42 | 255,000 | 7.9 |
| without shields | 1.97 | 409,000 | 5.8 |
| block-cyclic both ways | 2.37 | 417,000 | 5.3 |
| each row of tiles on one node (35 by 1) | 3.39 | 589,000 | 6.0 |

At this size a tile reaches across much of the map, so shields and regions have little to save. Both should count for more as the map grows, which these runs do not show.

## The order

*Nested dissection* needs separators as wide as a tile's reach. That is about five tiles here, it differs from model to model, and it is not known beforehand.
A *colouring* of the tiles has the same trouble, in the distance between tiles of one colour. We built neither.

**The scattered order** takes tiles from the two halves of a level in turn, and likewise within each half. It acts as a colouring whatever the reach: its first
sixty-fourth is a lattice of every eighth tile, and so on. It moves a third more bytes than the k-d order, and still takes 29% less time.

Independent tiles are of no use while a step waits for both of its inputs. So now **one input that vanishes cancels the step** (`Graph::cancels`), and the other input is
neither waited for nor asked about. The three sweeps use the same hook.

## Shields

A [scout](scouting.md) read samples of two whole rows of the factor. A sample of a low-rank tile is as large as the tile, so scouts would have sent every row to every region.

*Options.* A radius from a pilot would have to give the same bits on every CPU, since it shapes the graph. Rings of scouts on random sketches would have moved tens of gigabytes at 800,000 sites,
by our estimate. Neither was built.

**Chosen:** a tile is not computed if two earlier tiles of its row have vanished, whose sites lie between those of its row and those of its column. We call those two its *shields*. The scattered order makes that
possible, since its early columns cover the map. It takes no arithmetic and no transfer, and adapts to the model and to the density.

- A shield must be at least half as wide as the cell that it shields. A small cell in a city says little about the country behind it.
- It comes from the first half of the columns before the tile's own, or the tile would start its updates late.
- If an attempt misses the tolerance fivefold, the next has no shields. None of the 34 cases in [the survey](low-rank.md#the-shares-of-the-budget) did.

A shielded tile ends at its first step. A tile that is computed still looks at each earlier column, but that is a look-up in a table, with no note.
At 150,000 sites on 42 nodes the notes fell from 3.5 to 1.2 million, and the engines' time from 29 to 15 core-seconds. That is less than we hoped:
there the computed tiles are still over a third of all.

## Regions

Each row of the grid has one region of the map, at every level, and columns are dealt in turn. The number of columns is odd, since with an even number the scattered order would give each column of nodes one
half of the map. On 63 nodes, 1, 3 and 7 columns moved 5.2, 2.8 and 2.5 GB and took 6.6, 4.8 and 5.3 s. For a cube, 7 did better than 3. `regions` in `tiling.rs` takes about three times as many rows as columns.

**The slowest machine then set the pace.** On 42 real machines, a node was busy for 2 to 14 s of a run of 17.6. So nodes of like speed now share a row of the grid, and a row's region is in
proportion to its slowest node. In the model, at 100,000 sites, the busiest node fell from 9.0 to 5.1 s, but the run only from 10.5 to 9.1: the chain of columns is then the limit.

*What did not pay.* At 50,000 sites on 32 nodes, priorities by column, or by a mix of row and column, took 3.9 and 4.0 s against 4.0 for the present order. Making every solve and every step of the sweeps critical took 4.2 s,
and moved a tenth more. Tiles of 384 took as long as those of 256. At 100,000 sites on 64 nodes, windows of one or two columns a node took 9.4 and 9.8 s against 9.9.

**What is left is latency.** At 150,000 sites in tiles of 256 on 98 nodes, a run takes 17 s and the busiest node works for 6.4. The columns still come about 25 ms apart, and the two last sweeps take
a fifth of the time.

We traced the critical path at 100,000 sites on 42 nodes. **Only 98 of the 391 diagonal tiles are on it,** where 332 were in one chain before. But from a diagonal tile
to the next panel tile on the path takes 50 ms, which is 4.9 of the factor's 7.9 s. Shorter stints, fewer bytes on their way, two other priorities and a wider critical band each changed the run by 2% or less.
The likely cause is that a whole column becomes ready at once on a third of the nodes, while one core sends the diagonal tile to every region. That is not shown.

## The far field for this check was not built

The check multiplies by every entry. That is 28 of 110 core-seconds at 150,000 sites, and by its n² about 800 at 800,000: 3 s a node on 256 machines. It overlaps the back sweep, too. The far field would need the vectors
in another order, and a lemma for its error in a check of first order. It would pay on a narrow gang, where 800,000 sites now fit.

## The forecast

Its constants for a sparse factor were set from the model's runs of 50,000 to 150,000 sites, and from the one real run above. Beyond that it is extrapolated. It knows nothing of the layout: a cube of 150,000 sites moved four times the bytes
of a square, and took 49 s on 42 real machines. The memory that it sets aside is enough for that cube, and so about three times what a square needs.
