# A quick start, a last step that vouches, and lanes

> A fit's start on its gang, a last step that vouches for itself, and lanes.

**Problem.** On 42 one-core machines a fit of 800,000 sites took 59 s, of which over 20 passed before the first task: one node parsed the data three times and then searched alone.
The survey took 5 core-seconds at any size, which was most of a small fit. A last evaluation often only vouched for the one before.

Unless it says otherwise, a figure is a single run on one thread of a Zen 5 machine with one or two runnable threads for each core, on `cholla simulate --layout cities --seed 5`.
Such times scatter by a third.

## The arithmetic

A term has 176 sites. Its factor takes about 83,000 cycles with our kernels: 56,000 in products at the peak rate, and the rest in substitution and pivots. It was already within
a factor of two of that, so kernels alone could only halve the start. The rest had to come from doing less for the same answer.

| Change | Core-seconds of the start at 500, 3,000, 100,000 and 800,000 sites |
|---|---|
| before, with the one evaluation that followed; the larger were not timed here | 1.3, 6.0 |
| memory that is kept (`tile::Lower`); six rungs share one matrix; zero distances stay in vector code; the information from a sample | 0.70, 2.8, 6.8, 12.1 |
| each table's descent is remembered; a glance at the rungs first | 0.31, 1.4, 4.8, 7.9 |
| two loops that had not been vectorized | 0.27, 1.4, 4.0, 7.0 |

The starts agree with the former ones to ten digits where the information is not sampled. `bench/peaks.py 77 45 --sites 330,900` found no fit below its peak.
On twenty faint fields of 700 to 4,000 sites, with nuggets of 3 to 100 times the variance, no fit ended more than 0.0016 below the former program's.

- **The gradient without the information** needs `W'W` once, in place of a product and a solve for each parameter: 3.9 million operations against 9.8. A pass over more than 1,024 terms takes
  the information from an eighth of them, and from no fewer than 1,024. It only sets the length of the step. The survey keeps all of it, since a few blocks may hold all that is known of a nugget.
- **A glance.** Every rung is measured with 64 neighbours, in a quarter of the time. Those within 80 of the highest are measured again with all 144. That margin covers every comparison that the
  survey makes with a rung's height. Further below, a rung only decides where a climb starts. We did not drop rungs after a sample of the *blocks*: a dense town or a few repeats can outweigh all the rest.
- *Wrong guess:* that the tables cost nothing. Each octave repeated the descent from far away, so a model with its gradient took 10 ms, which was half of a fit of 500 sites. It now takes 3 or 4.
- Single precision would halve the factors, but the survey breaks ties at 1e-5.
- *Wrong guess:* that the order's last five levels, within a block, were half of its time. An order that stopped at blocks took 6% off all the sorting, and was removed ("Remove the order that stops at blocks").
- At first each thread kept the tables of a whole model, and the matrices of an exact term. Six nested anisotropic surveys then took a node of 256 MiB to 350, which a test caught. Fewer models
  now go side by side the more tables they have, and a richer model reserves more. The same test peaks at 155 MiB, against 199 before any of this.

The options of a large fit are checked on 16,384 rows. Only all the rows can refuse them, so a sample that lacks a rare level costs time and nothing else.

## On the gang

| Design | For | Against |
|---|---|---|
| A task graph, on the stored form | nodes read only their own chunks | It waits for the ordering, and each of about 25 rounds would go through the ledger. The stored order is not coarse to fine |
| Each helper reads its own sample | no traffic from the driver | Each fetches and orders the whole of it |
| **Errands that carry their rows** | a helper keeps nothing, so losing it needs no protocol | The driver orders the sites and sends about 100 bytes a site, so it remains the limit |

Only the last was built. The survey's climbs go in lockstep, so that each round is one batch. A batch is cut by terms, and then by models. The sums of each fixed *part* come back apart and are added in order, so the bits do not depend
on the crew. *Wrong guess:* one errand for each part. Each errand makes its own tables, and with 26 parts on four nodes that doubled the work.

There are no timeouts to tune: the driver takes up whatever is still out, and drops its own copy when the answer comes. Models of logarithms, and those with very many levels or covariates, stay on the driver's threads.

The driver renews a *claim* four times a second. It is not in the record, so a new leader learns of it from the next renewal, and a search that waits for its turn holds nothing.

On a quiet machine of 32 cores, three times each in turn, with `cholla simulate --layout cities --seed 6`. The later commit has other work too, which the rows for whole fits include.

| Seconds, and core-seconds | ff42fc08 | 433fddf5 |
|---|---|---|
| 800,000 sites on 31 one-thread nodes: until the first evaluation is submitted | 27.7 to 28.9; 32 to 34 | 3.05 to 3.11; 17 to 18 |
| until its first task | 29.6 to 30.7 | 4.7 to 4.9 |
| the whole fit | 81 to 86, in three evaluations | 44 to 45, in two |
| on one node of 32 threads, until the first evaluation | 6.0 to 6.4; 79 to 85 | 1.7 to 1.8; 17 to 18 |
| `cholla fit` of 500 sites | 1.52 to 1.59 | 0.52 to 0.53 |
| of 3,000 | 1.95 to 2.25 | 0.72 to 0.78 |
| of 20,000 | 2.73 to 3.57 | 1.34 to 1.40 |

Those nodes talk over loopback. Between machines at 75 MB/s the errands should add about a second; that has not been measured. The ordering has since been moved beside the search, and the correction below has
become dearer, by about a core-second. What is left on the driver, in seconds: 0.25 for the scales, 0.6 for the order, and 0.5 for the neighbours. Helpers could find the neighbours, and could keep their rows between rounds.

## The correction was noise

`strong` at 800,000 sites took three gradients, as its first exact step was three times too long in the range. The [correction](whole-fits.md) came from 768 of 25,000 blocks. The peak of all the sites is some
six standard errors from such a sample's own, and the sample's slope there bends with the coordinates. Its entry for the range:

| Blocks | strong, seed 5 | cities, seed 5 |
|---|---|---|
| 768 (before) | 0.34 | 0.94 |
| 3,072 others | 1.03 | 1.13 |
| **the 3,125 whose peak it is measured at** | 0.95 | 0.91 |
| all | 0.96 | 0.97 |

That fit now takes two gradients. It still takes a third evaluation, since its log-likelihood is only -3,420, and the second point was not expected to be the last.

A gradient's bound counts as useful if it is small beside the gradient's own length. Far from the best scale that length is huge, so a bound of two standard errors passes there. No harm from that was seen.

## The last step

Near a log-likelihood of zero the search evaluated a quarter of the matrix, whose bound often missed the promise once it was scaled back. A further evaluation then followed, which had to choose tighter
predictors. Seconds of tasks in each evaluation, at 100,000 sites:

| Scale of the points | cities | strong | medium |
|---|---|---|---|
| a quarter, and the estimate itself if need be (before) | 24.6 + 7.6 | 21.3 + 8.5 + 14.6 | 20.3 |
| a quarter, but the last step at its own scale | 24.2 + 14.5 | 20.8 + 12.4 | 19.3 |
| all at their own scale | 26.4 + 11.7 | 26.1 + 9.9 | 20.6 |
| **all where the log-likelihood is 1.9 times the fit's** | 25.4 + 8.3 | 23.5 + 9.6 | 18.2 |

A bound is within half of the promise, so that factor is sure to vouch, and the first point's predictors suit the last. Intervals, tests and rivals still take a quarter.
A fixed variance must come back to the bit, which a test caught, so such a fit stays at its own scale.

## Lanes

A batch's later points fell back to the narrowest gang that held them, where a second pass then ran out of memory. A fit's share is now cut into equal lanes that leave half of each node's memory, or it is not cut at all.
Python and R send the first point of a new series alone, since a point learns only from those that had ended when it was submitted.
Neither has been timed. In a simulation of twelve fits on 16, 32 and 512 nodes, 2.2%, 1.6% and 0.1% of the seats went to a node that was not in the fit's last gang, so we added nothing to hold them.
