# Tiles of low rank

> Tiles as `U V'` in three precisions, against sending only the strips that are read. It concerns the whole tile factor.

**Problem.** On separate machines the whole factor was bound by traffic. At 150,000 sites on 42 nodes, a factor of 10 GB moved 90 GB, and a
node spent seven times as long on traffic as on tasks. At 800,000 sites it moved 1.07 TB.

Bytes and bounds below are exact. Seconds are from [a model of a gang](sparse-factor.md#the-model), unless they are said to be real.

## Options

1. *Send only the strips that are read, each in its own precision.* We did not build the transfer, but counted the least that it could move: each strip
   once to each node that reads it, in the widest precision that the node needs.
2. **Keep a tile as `U V'`,** as HiCMA and the block low-rank solvers do. Chosen.

| Medium, 50,000 sites on 35 nodes | The factor, GB | Moved, GB | Seconds |
|---|---|---|---|
| dense tiles, as it was | 1.74 | 12.8 | 19.5 |
| dense tiles, with all of [the other changes](sparse-factor.md) | | 10.2 | 15.5 |
| the least that strips could move then, for the updates alone | | 4.2 | |
| **low rank,** with the diagonal tiles and the sweeps too | 0.28 | **1.9** | **5.6** |

Strips would have left the memory and the arithmetic as they were. The switches behind these rows are in the commit
"Switches that turn off each part of the sparse factor", which the next commit takes back.

## How it is done

A tile still takes its updates dense and in double, left-looking. Before its solve it is compressed by a randomized range finder, sixteen
vectors at a time, until the measured remainder is within its budget. The solve then changes only `V`. A tile that would need more than three quarters of
its side stays dense.

- **`U` is orthonormal.** A column of `U` with its column of `V` is a *pair*. The lengths of the columns of `V` give the exact error of leaving out any pairs, so no SVD is needed.
- **Each pair has its own precision.** The large ones are double, then single, then half.
- **A narrowed copy is a shorter one.** A copy "in half" has only the pairs that are larger than half precision's roundoff, relative to the tile. So the engine's forms, relays and caches needed no change,
  and a copy is still rounded at most once.
- **A product of two tiles is `U_a (V_a' V_b) U_b'`.** The *core* in the middle is compressed again, if it is small. What is left goes to the dense kernels 32 pairs at a time, in the precision that each pair's
  measured norm allows. Batches end at fixed counts, so the bits do not depend on how a chain is cut into stints.

The check needs no new lemma. It measures whatever factor is stored.

## The diagonal became most of the traffic

*A wrong guess:* that the panel tiles were all that mattered. With them compressed, about half of the bytes were diagonal tiles, sent in double to solve
tiles of a twentieth their size. The precision that a solve needs is known only once the tile's updates are done, but the engine planned from
summaries alone. So a chain can now *branch*: the kernel that compresses a tile drops it, or jumps to the solve that reads the diagonal tile in half,
single or double. And a diagonal tile travels without its zeros.

| Medium, 50,000 sites on 64 nodes | Moved, GB | Seconds |
|---|---|---|
| as it was | 16.5 | 17.3 |
| low rank | 3.9 | 6.8 |
| and those two changes | 2.8 | 4.5 |

## The shares of the budget

The budget is divided between several sources of error. Each share was changed on its own, at 20,000 sites of the medium case. The dense factor's bound was 1.6e-9.

| From a first guess, with a bound of 2.4e-9 | Bound | From a tighter setting, with 1.2e-9 | Bound |
|---|---|---|---|
| compression, three times tighter | 1.8e-9 | rounding of the outer products, four times looser | 1.8e-9 |
| the formats of the pairs, likewise | 2.1e-9 | trimming of the core, likewise | 1.6e-9 |
| any of the other four | 2.4e-9 | pairs left unread; the diagonal tile's precision | 1.4e-9; 1.2e-9 |

The constants in `rule.rs` lie between the two settings.

**A sparse factor aims at half the error of a dense one.** Of 34 drawn and real cases at 16,000 sites, nine missed the tolerance at first, by factors
of 1.1 to 4.2. The dense factor missed seven of those nine. A miss doubles the time, while a budget 2.4 times tighter cost only 10 to 14% more time and 12 to 15% more
bytes, on a square and on a cube. With the budget halved, 2 of 29 cases missed; the 20 drawn ones among them were new.

## What it costs elsewhere

Core-seconds in the factorization on one node, with scouts where there were any, before the budget was halved. The machine was busy.

| Case | Dense | Low rank | Its factor, GB |
|---|---|---|---|
| medium, 20,000 sites | 2.5 | 2.4 to 3.2 | 0.42 to 0.09 |
| range 0.004, 24,000 | 0.4 | 0.5 | 0.14 to 0.06 |
| smoothness 1.5 and nugget 1e-4, 24,000 | 4.0 | 3.0 | 0.54 to 0.13 |
| smoothness 2.5 under a nugget, 24,000 | 18.8 | 6.9 | 1.15 to 0.16 |
| cube, 20,000, with the budget cut to 0.42 | 6.7 | **10.0** | |
| cube, 40,000 | 27 | **29 to 34** | 1.84 to 0.55 |
| medium, 150,000 | 134 | 80 | 10.3 to 1.1 |

**So a small solid cloud on one machine is slower,** by 39% for the whole evaluation at 20,000 sites. Its ranks are high, and the cores are multiplied in double where dense strips
ran in 16 bits. Larger tiles did not help, and the profile has no single cause. We accepted that, since on 64 nodes the cube of 40,000 took 8 s in place of 20, and the factor's bits may not depend on the gang.
Below 64 tiles a side nothing is compressed.
With a gradient, the inverse factor is compressed too: 20,000 sites on three real nodes took 6.8 s in place of 10.9, and moved 0.46 GB in place of 2.2.

**Not built:** updating a tile in low rank without ever holding it dense. Open tiles are now most of a node's memory.
