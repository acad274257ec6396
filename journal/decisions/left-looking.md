# Left-looking, in windows and squads

> Against right-looking; plain against symmetric grids. It concerns the whole tile factor.

**Problem.** Right-looking touches every tile at step 0, because the coarse sites update everything. So the dense
trailing matrix exists in double: 94 GB at 153,600 sites and 2.5 TB at 800,000, though the finished factor is a
small part of that.

**Left-looking** opens a tile, gives it all its updates and finishes it. Only open tiles are in double, and the
accumulator stays in cache through dozens of 16-bit updates, which would otherwise cost less than loading it. The price
is that row `i` of the factor is read again for every column.

One order covers both. Columns are finished a *window* at a time, row by row; a node has a bounded number of tiles
open; and the tiles of a *squad* (8 rows by 8 columns of a node) take their updates in step, so that they want the
same copies at the same time. With every tile open and served in turn, it is right-looking.

| Simulated, 226 x 226 tiles of 1,250 in double, 64 nodes, 1 GiB budget | Time | Moved | Open tiles a node |
|---|---|---|---|
| Squads (chosen) | 1,270 s | 16.6 TB | 36 |
| The same tiles open, but not in step | 1,272 s | 37.4 TB | 36 |
| Right-looking: all tiles open, served in turn | 1,274 s | 4.8 TB | all 400 |

Right-looking moves least. In mixed precision it cannot be afforded where it would matter, and where the budget holds a
node's rows, as at 51,200 sites on 16 nodes, nothing is fetched twice anyway.

**In all double it is free, and I missed that.** An open tile is no larger than a finished one. Left-looking, 100,000 sites in
double on 64 one-core machines had not finished after 360 s, and was stopped. All double on a two-dimensional grid is now
right-looking: one squad that covers the matrix. Its times are in `scale.md`.

## The pace of all double

**Problem.** 51,200 sites on 16 one-thread nodes took 109 s, 0.58 of the dense limit (63.1 s), and the aim is 0.75. A tile came from
memory for one update at a time, and a look-ahead of three columns left little to do while a slow node caught up.

`bench/single.py --precision double` on Zen 3. At 20,000 sites, tile, stride and look-ahead could not be told apart: 256, 1, 3 took 8.6, 7.8,
8.1 and 7.3 s; 256, 2, 4 took 9.4 and 7.0; 256, 4, 8 took 6.7 and 8.1; 192, 4, 8 took 6.5 and 7.4; 384, 1, 3 took 7.6 and 7.5. So the tile stayed.
At 51,200, with the faster generator and product (`matern.md`, `kernels.md`), and 24 or 30 GiB touched beforehand; a row is one VM:

| Stride 4, look-ahead 8 | Beside it |
|---|---|
| 78.1 s, 6% idle | stride 2, look-ahead 6: 89.3 s, 12% idle (it ran first) |
| 86.5 s, 7% idle (it ran first) | stride 1, look-ahead 3, as it was: 89.5 s, 7% idle |
| 82.9 s, 8% idle | ScaLAPACK, 2 x 8, block 128: 93.4 s |
| 93.7 s, 12% idle | ScaLAPACK, 2 x 8, block 192: 108.5 s |

**Chosen:** up to four updates at a visit, as far as 256 MiB of operands allow, and a look-ahead of two strides. Bytes moved and bits are the same.
The median is 84.7 s, or 0.745 of the limit. After the first row I credited the stride with most of the gain; the second gives it 3%, which is
within the noise. The kernels explain some of the rest, and a quieter host may explain more: the old code was not run again beside the new.

What is left: the workers are busy for 73 to 82 s, where the product alone needs 70 to 81 s at the rates that `rates` gave. The idle time is
probably from cores of unequal speed, which a fixed placement cannot follow. The system, with page faults and sockets, took 4 to 6% of the processor time.

## The shape of the grid

On 16 one-core machines, medium case, 51,200 sites, one run each, with the shape forced in a scratch build:

| Grid | Time | Moved |
|---|---|---|
| 16 x 1 | 12.1 s | 14.2 GB |
| 8 x 2 | 10.2 to 11.4 s | 10.6 GB |
| 4 x 4 | 10.0 s | 9.9 GB |
| 4 x 4, squads of 16 x 2 | 10.8 s | 9.7 GB |
| 4 x 4, four times the open tiles | 12.0 s | 10.2 GB |

A node's core was 14-21% in user code, 30-45% in the kernel's network path and the rest idle: these runs are bound by
bytes. A single column is kept for up to about six nodes, where it has no more readers and keeps rows local. 

**Symmetric block-cyclic lost** (commit be30785, since removed). 50,000 sites, one run each:

| Nodes | Plain | Symmetric |
|---|---|---|
| 72 | 8.45 s, 19.3 GB | 8.73 s, 18.8 GB |
| 32 | 10.02 s, 13.9 GB | 10.10 s, 13.4 GB |

It has 11 readers for 15, so I expected a quarter fewer bytes, and got 3%. A node on a plain grid skips most tiles or takes them
narrow; one that reads a tile for both a row and a column more often wants it, and in more than one precision. That is the likely cause, not a measured one.
