# The size of a tile

> 192 to 512, by the size of the matrix. It concerns the whole tile factor.

**Problem.** Smaller tiles let more vanish, and their solves are cheaper. But the engine's work grows with the cube of their
number. The size must not depend on the gang, or the factor's bits would.

One worker, side by side on a busy Xeon, best of several, in a scratch program; seconds of wall time. The noise is about 15%.

| Case | 128 | 192 | 256 |
|---|---|---|---|
| medium, 8,000 | 0.66 | 0.63 | 0.64 |
| cities, 16,000 | 2.00 | 1.76 | 2.11 |
| strong, 24,000 | 9.35 | 8.13 | 8.92 |

At 128 the engine took 5 to 12% of the time. Part of 192's gain at 16,000 is that it has enough tiles to be scouted.

On separate one-core machines, one run each, 50,000 sites on 72 took 8.7 s with tiles of 256 and 11.2 s with 512; 800,000 on 225 took 227 s with 384
and 223 s with 512. At 209,631 sites tiles of 256 left the workers waiting for the engine (`scale.md`).

**Chosen:** 192 below 32,000 sites, 256 below 120,000, 384 below 200,000, and 512 above. The boundaries lie between measured points,
and were not measured themselves.
