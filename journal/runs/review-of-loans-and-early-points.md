# A review of lent products, sent weights and early points

> No wrong answer and no hang was found. One witness had become weaker and is restored, and one fault test now compares more.

It covers [the first phase](../decisions/first-phase.md), [lent products](../decisions/lent-products.md) and [early points](../decisions/early-points.md), by someone who wrote none of them.

## Changed

- **A block's basis is tested after every task again.** The fingerprint that stood in for the test is a sum. It misses numbers that have changed places, and two opposite flips of one bit. That was found by reading.
- **The test of a fault in an early patch** had come to let a fault pass if the factor's checksum stayed. It now compares the log-likelihood and the bound too.

## Tried

| | |
|---|---|
| Simulated gangs with loans, losses and small receive budgets: a layer with kriging weights, and `cities` by the far field | 266 seeds, all with the calm run's bits and within the budget |
| The earlier test of loans | 200 fresh seeds, likewise |
| Swaths, a layer and a sphere of 33,000 and 45,000 sites on five or six real nodes, with budgets down to 12 MiB, by AVX-512 and by AVX2 | 45 points with a lone node's bits, 21 of them with a kill or a pause. This was before the changes to early points |
| `tests/path_losses.py` on 210,000 sites, where a first point takes weights that last | 9 faults, 22 answers, at most 9.0e-11 off. All 16 twins had the same bits |
| Paths on rings of up to 48,000 sites against exact values (seeds 90405, 90406, 90408) | 137 points, at most 0.27 of the bound and 1.3e-9 off. One gave way to the whole factor, as at a30d9597. 70 more, before the changes to early points, were as good |
| `tests/search.py` by the multiscale method (seed 90402) | 864 problems, none over its bound |
| Flipped bits (seed 90403) | 160 flips, no answer beyond its bound |
| Peak memory on three nodes at 100,000 sites | 544 MiB, and 537 at a30d9597 |

## Not settled

- An upgrade from a30d9597 by `tests/path_losses.py` replaced all four nodes, but was stopped for lack of time before its verdict. It had called four answers broken, because it expects the earlier release to lack `scale` and `slopes`, which a30d9597 has. All 30 evaluations that ended were saved, but round the last replacement none ended for 106 s. The four nodes shared two overloaded cores; the cause was not found.
- Bundles are in no forecast of memory. They take up to 22 MB on a node, and no large share was tried at the edge of admission.
- The real nodes' traces were not searched for loans, so it is not known whether a kill there met one. No gang had unlike processors.
