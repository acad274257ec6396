# Packed upper levels, and the sphere's exports

> Moments, near pairs and kriging weights are rounded where they are made, and travel in half the bytes. The sphere's exports are packed again.

**Problem.** A gang's nodes pay for traffic from their one core. Counted by class with `examples/gang`, a first point of 800,000 sites on 42 nodes moved 3.4 to 5.9 GB, and up to four fifths of that were the upper levels, in double.
Each cell of level 2 has 28 kB of moments, and went to 17 nodes. Each near pair took up to 2.5 kB, and went to 15. On the sphere the far field's exports [were not rounded at all](../bugs/grids-near-a-pole.md).

The aim was 0.4 GB for a later point of `cities`. **That is missed:** most of a later point is vectors, which have few bits to spare.

## The bytes

These are exact counts in GB, before and after, for 800,000 sites on 42 nodes. The later point is the second, with a range 1% longer.
*Rough* is the sites of `cities` at the model of `medium`, which has kriging weights.

A first point of *rough* moves 3.47 GB where it moved 5.89.

Each class has one change, so its row is what that change gains by itself. The machine was overloaded twofold, so no time is claimed.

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

The plane has 0.002 to 0.005. The last row was a wrong guess: moments against Chebyshev's polynomials looked as if they could spare the bit that prediction saves on powers.

## Not built

The gains are estimates.

- *Fewer bits for the probes' slices and the residuals.* An error in a probe's image is charged by the length of the whitened data (Lemma 5), so they need 43 to 48 bits. That would save 0.06 GB of a later point.
- *Fewer spare bits in the exports.* Three would save 0.035 GB, and make the term for the passes eight times as large, on one node too.
- *A tighter guess at a first point's reach.* Of the moments of level 2 that a node was sent, it used 43%. But one that it lacks takes the weights and rotations of 256 sites, some thirty times what receiving it does.
- *Sending the border's near pairs of level 1, or its moments.* Both take about as long to receive as to make. A first point of *rough* makes those moments 4.3 times over.
- *One slice of the residuals for each node,* in place of one for each patch: 0.04 GB.
