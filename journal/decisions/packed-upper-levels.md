# Packed upper levels, and the sphere's exports

> Moments, near pairs and kriging weights are rounded where they are made, and travel in half the bytes. The sphere's exports are packed again.

**Problem.** A gang's nodes pay for traffic from their one core. Counted by class with `examples/gang`, a first point of 800,000 sites on 42 nodes moved 3.4 to 5.9 GB, and up to four fifths of that were the upper levels, in double.
Each cell of level 2 has 28 kB of moments, and went to 17 nodes. Each near pair took up to 2.5 kB, and went to 15. On the sphere the far field's exports [were not rounded at all](../bugs/grids-near-a-pole.md).

The aim was 0.4 GB for a later point of `cities`. **That is missed:** most of a later point is vectors, which have few bits to spare.

## The bytes

These are exact counts in GB, before and after, for 800,000 sites on 42 nodes. The later point is the second, with a range 1% longer ([all runs](../runs/results/packed-upper-levels.txt)).
*Rough* is the sites of `cities` at the model of `medium`, which has kriging weights.

| | `cities`: first | later | *rough*: first | later | the sphere: first | later |
|---|---|---|---|---|---|---|
| moments and rotations (`Branch`) | 1.24 → 0.64 | 0.07 → 0.04 | 2.02 → 1.02 | 0.26 → 0.13 | 1.43 → 0.77 | 0.03 → 0.04 |
| near pairs (`Band`) | 1.13 → 0.59 | 0.20 → 0.12 | 2.11 → 1.17 | 0.26 → 0.16 | 1.36 → 0.79 | 0.25 → 0.16 |
| kriging weights | | | 0.58 → 0.10 | 0.11 → 0.02 | 0.40 | 0.00 → 0.03 |
| the far field's exports | 0.52 | 0.37 | 0.51 | 0.36 | 1.36 → 0.74 | 0.98 → 0.56 |
| slices of probes and of residuals | 0.46 | 0.20 | 0.56 | 0.24 | 0.54 | 0.24 |
| **all** | **3.45 → 2.30** | **0.89 → 0.77** | **5.89 → 3.47** | **1.28 → 0.97** | **5.17 → 3.30** | **1.54 → 1.07** |

The sphere was run before the weights were packed. What a later point is sent of the basis depends on how the shares have moved, which follows measured times. `strong` was not counted.

Each class has one change, so its row is what that change gains by itself. The machine was overloaded twofold, so no time is claimed. On the sphere, packing took the exports' tasks from 3.8 to 5.5 core-seconds, and the products from 52 to 55 (one run each). The 0.42 GB are worth 4 at 10 ns a byte, and 10 at the 25 ns that separate machines have shown.

## The design

**Every node rounds a number as it makes it,** whether or not it is sent, so no bit depends on the gang. Packing then loses nothing (`multiscale/src/packing.rs`). It finds a row's power of two itself, and leaves a row as it is if there is none.
So the code that sends knows nothing of steps, and cannot get one wrong.

| What | Its step | Charged |
|---|---|---|
| moments on a surface, from level 2 | 128 roundoffs of the bound on their norm at degree 1, and 3.4 times more with each degree | Lemma 38(e) |
| near pairs, from level 2 | at most a 32nd of the error that their expansions have already | Lemma 28(a) |
| kriging weights | 21 significant bits. In the plane, ten of the sixteen functions are zero, and now take two bytes for each cell | nothing: any weights give an orthogonal basis |

On the sphere at 200,000 sites, the expansions' term of the bound rose from 0.0559 to 0.0575 tolerances (the moments' steps were then four times finer). The first answer of *rough* moved by 1e-12 of itself.
A pair's step follows only its expansions' error. With its rounding too, the step would have added an error that a second measure cannot take away.

**Records lie end to end.** Each used to fill whole columns of 256 bytes, which would have wasted most of the gain on a pair. A tile now announces its records' lengths, and a reader takes the columns that cover those that it wants.
A band has all its smooth quads first, so that those are neighbours. It sends one sum of seals for a group of quads; the reader seals what it has unpacked, and compares.

## The sphere

The old failure was put down to wide boxes, without a measurement. This is the term for the passes, in tolerances, if frames are rounded up to some half width in longitude:

| Degrees | A global grid of 21,600 sites | 200,000 scattered sites | Their exports on 11 nodes, GB |
|---|---|---|---|
| none (the vectors at the sites are rounded) | 0.0003 | 0.0002 | 0.26 |
| 15 | 0.0014 | | |
| **30** | 0.0018 | 0.0024 | 0.15 |
| any | 3,600 | | |
| 30, with one more bit saved for each degree in latitude | | 0.026 | 0.14 |

A first test of this passed without the limit: its regions had 2,000 sites. The failure needs a region that is small enough to be interpolated whole round a pole, as one of 512 sites is.
Eleven grids and models, global and polar, pass at their first attempt. At 800,000 scattered sites the term is 0.0016. The two million sites that the old rounding had troubled were not run again.

The plane has 0.002 to 0.005. The last row was a wrong guess: moments against Chebyshev's polynomials looked as if they could spare the bit that prediction saves on powers.

## Not built

The gains are estimates.

- *Fewer bits for the probes' slices and the residuals.* An error in a probe's image is charged by the length of the whitened data (Lemma 5), so they need 43 to 48 bits. That would save 0.06 GB of a later point.
- *Fewer spare bits in the exports.* Three would save 0.035 GB, and make the term for the passes eight times as large, on one node too.
- *A tighter guess at a first point's reach.* Of the moments of level 2 that a node was sent, it used 43%. But one that it lacks takes the weights and rotations of 256 sites, some thirty times what receiving it does.
- *Sending the border's near pairs of level 1, or its moments.* Both take about as long to receive as to make. A first point of *rough* makes those moments 4.3 times over.
- *One slice of the residuals for each node,* in place of one for each patch: 0.04 GB.
