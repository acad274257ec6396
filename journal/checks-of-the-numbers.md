# The runs that followed the fixes of the numbers

Every seed was fresh, and every run is listed. No log-likelihood, prediction or gradient was beyond its bound. Two runs found a bug.

| Run | Seeds | Count | Outcome |
|---|---|---|---|
| `test_gradient.py`, plain and rich | 457865, 121721 | 335 | no standard error was off by more than 1.7 deviations of its probes |
| the same, later | 209707, 568305 | 308 | **one was 87% off**, and [is mended](bug-weak-field-information.md); so [is its gradient](bug-reml-gradient-of-a-long-field.md) |
| the same after that fix, by the far field only | 731902 | 393 | at most 1.2 deviations, and 0.3% between the products; one more such gradient, off by 0.14 standard errors under a bound of 1,800 |
| far field against every entry and the whole factor, on 4,000 to 7,000 rows | 77123 | 40 | one differed by 3.4% between the products; after that fix the first 20, with that one, differed by at most 0.01% |
| gradients against long double, on up to 220 sites, in three ways each | 88123 | 136 | at most 0.42 of the bound, with no allowance for the reference |
| `wild_noise.py` | 309375 | 1,000 | none refused |
| the same | 228202 | over 900 | **one refused**, and [mended](bug-large-known-noise.md); the run was then stopped |
| the same after that fix | 959155, 634197, 275192, 467506 | 2,000 | at most 0.97 of the bound; one refused, which had only two sound rows |
| `search.py` | 4002571786 | 2,784 | none over its bound; 34 refused |
| gradients, maps, draws and leave-one-out, each on three gangs of 1 to 6 nodes | 60611, 60612 | 47 | the same bits |

The last change before these runs ended, to the derivatives' tolerances, touches only evaluations with a gradient, which neither `wild_noise.py` nor `search.py` asks for. The search ran before the mean's fix too.

**Again, after the last changes.** Those were to the [gradient under REML](bug-reml-gradient-of-a-long-field.md), the [memory of draws](bug-draws-outgrow-a-node.md), the mean's first fit and the warm start.

| Run | Seeds | Count | Outcome |
|---|---|---|---|
| five extreme models on 8,000 sites under REML, against all double | 71 | 15 | **one had standard errors far too small**, which is mended; three are [beyond double precision](bug-derivatives-below-rounding.md) |
| `test_gradient.py`, plain and rich, before that fix | 196778 | 462 | three were far from the reference, one of them in its standard errors; see below |
| `wild_noise.py`, before that fix | 112629, 434964, 809358, 115014 | 2,000 | at most 0.985 of the bound; none refused |
| `search.py`, before that fix | 2453349277 | 3,744 | none over its bound; 67 refused |
| `test_gradient.py`, plain and rich, after it | 253862 | 415 | no standard error was off by more than 1.7 deviations of its probes; one gradient was 0.12 from the reference, see below |
| `wild_noise.py`, after it | 388461, 522618, 392382, 221064 | 2,000 | at most 0.998 of the bound; none refused |
| `search.py`, after it | 3431194310 | 2,016 | none over its bound; 21 refused |

Those four cases have a second field that is nearly constant or very faint. All ways, with all double, differed alike from the reference, whose derivatives are differences with a step of 1e-6. Against differences of fourth order with a step of 1e-3,
three gradients were within 0.0003 standard errors, and all standard errors within 2 deviations. The fourth, 196778/247, was still off by 0.5, under a bound of 34,000 in all double. So a run on fresh seeds may fail by the reference's fault.

**Units.** Gradients, maps, draws, leave-one-out and fits were repeated with the values and the model scaled from 1e-48 to 3e48, and with the values alone scaled from 1e-300 to 1e140. Nothing was blamed on the hardware.
Values below 1e-90 of the model's deviation count as zero in the solves. So their means and coefficients are right only to that share of a standard error. With known noise and values of 1e47, a fit stuck at
the largest variance, which [is mended](bug-warm-start-in-extreme-units.md).

**Leads.** Three showed: [small variances by the whole factor](bug-small-swept-variances.md), [maps near a log-likelihood of zero](bug-map-near-zero.md) and [draws in a cube](bug-smooth-draws-in-a-volume.md).
Two stations with known noise now fit in 800 MiB. Five maps in four dimensions gave two warnings, of up to 4%, where the true excess was at most 0.15%. The 2.1% that was once seen there did not show again.
