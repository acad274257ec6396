# Where a gang waits

> A whole fit's timeline on 42 machines; the straggler of a first point; steering by a rough factor.

**Questions for 42 separate machines.** A first point took 12 s there, where its tasks account for about 7, and a whole fit 22.5 s. Local nodes order the sites in half a second and have no such gap.

1. Where do those seconds go, from the upload to the estimate?
2. What does a core do while a later point counts it as idle?

## What the machines showed

The program was 1e416930, as a `quick` build, and the data `cholla simulate --case cities --sites 800000 --seed 5`. Each figure is one run.

| A whole fit of 22.3 s | Seconds | The cores |
|---|---|---|
| the upload | 1.4 | |
| the driver reads the rows, and orders its blocks | 1.7 | one works |
| the survey, and the climbs on more of the sites | 2.6 | 85% idle |
| the gang orders the sites | 1.1 | 80% idle |
| the first point, with its gradient | 12.1 | twice all but idle for two seconds |
| the last point | 3.3 | |

- **A first point waits for one node.** In a traced one the median node was busy for 5.9 s, and one for 12.5. It had timed itself as fast, so it got seven spans where the mean is 4.7, and was made the host of two top levels. It was no faster than the others.
  A node times its finest regressions, and those run at more flops a second where they are larger. So hard sites earned a node more of them. It had lent all that can be lent.
- **A first point moves 3.9 GB without its gradient, and a later one 1.0.** Of those, 1.6 were the basis, and nearly all of that moments: each node was sent those of half the cells of level 2.
- Fresh pages took 8% of the fit's time on the three nodes that we sampled.
- In a later point the worker has 48% of a core, the node's other threads 7%, and the tunnels and the kernel's 9%. **The other 36% is true idleness.** It comes in three tails of about 0.3 s: the hosts of the top levels, the far field's unions, and the slowest product.

*Wrong guess:* that the spans' estimated costs were at fault. We replayed the partition on measured processor times. Any weight from 0.25 to 0.4 for the near pairs was within 5% of the best, on gangs of 2 to 44. With equal shares the slowest node had 1.1 times the mean.

## What was changed

| Change | What it gains by itself |
|---|---|
| No node counts as faster than the median until an evaluation has shown it | Not timed apart: local nodes are all alike, and we had the machines only twice |
| A host is spared for each top level that it has, and for an agglomerated level 2 | Not timed apart. Hosts of two levels had 0.3 to 0.4 of a node's mean work there, and the others 0.1; all were spared alike |
| With polynomials, predictors of level 2 are expected within six hops, not eight, and mixed blocks of level 1 within three, not six. With kept predictors the cells are known | On 200,000 sites and 16 nodes, 13 to 35% fewer bytes of the basis in three layouts. On 8 nodes, 28 more cells' moments were made from the sites, of 794, and no more pairs |
| The last step goes without a gradient from 0.1 below the peak, not 0.05 | `strong` began 0.079 below, and its second gradient took 225 of 1,046 core-seconds |

For the last, we fitted 27 cases of 20,000 sites with gradients throughout. The seven steps that promised 0.005 to 0.2, and were short enough to be the last, left 0.15 to 1.4% of that. So one from 0.1 ends within the tolerance of 0.002.

## What lost

- **Fewer hops where the basis has kriging weights** (five and six for six and nine; seven and nine for twelve). `strong` moved 0.64 GB less, but its upper regressions took 66 core-seconds against 45.
- **Four hops with polynomials.** It moved 0.33 GB less than five, and took 4.5 core-seconds more. On these machines that is a tie.
- **Steering by a rough factor.** We forced `|F|^2` to a multiple of the sites, with 46 probes, and skipped the check's verdict. The figures are for 50,000 sites of cities, `strong`, roads and CO2.

  | The budget, for each site | Processor time, over the checked one's | The gradient's error, in standard errors | Its bound |
  |---|---|---|---|
  | 1e-6 | 0.48 to 0.71 | 0.002 to 0.009 | 0.6 to 1.9 |
  | 1e-5 | 0.32 to 0.66 | 0.009 to 0.026 | 2.4 to 6.9 |
  | 1e-4, with 30 probes | 0.29 to 0.51 | 0.015 to 0.065 | none of use |

  So such a step would steer well at 0.4 of the cost. But the last point must then choose its own predictors, which takes 0.65 where keeping them takes 0.28. A fit of two points would gain a fifth, and one of one point nothing.
  Its convergence and its standard errors would rest on a factor that nothing vouches for. Not built.

## The forecast

**A small whole factor was given a gang that slowed it.** In `bench/institute.py` an analyst with few stations held three nodes, whose workers were a third busy. These are the best of five runs on local nodes, on a busy machine.

| Seconds | On 1 node | 2 | 3 | 6 | The useful gang: before | now |
|---|---|---|---|---|---|---|
| 2,500 stations | 0.07 | 0.10 | 0.13 | 0.14 | 8 | 1 |
| 3,500 sites | 0.12 | 0.19 | 0.17 | 0.23 | 12 | 2 |
| 5,500 sites | 0.20 | 0.27 | 0.31 | 0.33 | 12 | 2 |

The forecast had a column wait for half a transfer, and it waits for about two, since each sweep is a chain too. On that machine two nodes are still one too many, as its kernels are twice as fast as the forecast takes them to be. Over a network such a factor already got one node.

**The multiscale method's constants were fitted again,** after the arithmetic had become cheaper. On twelve cases of 50,000 sites the forecast had been 0.8 to 2.1 times a later point's processor time, and 1.2 to 3.0 with a gradient.
On twelve others, of 30,000, it is now 0.71 to 1.43 times, but 0.59 for Jason-3's winds. With a gradient it is 0.87 to 1.21, but 0.61 for those and 1.64 for a slab. That machine has AVX-512, and was busy.
The constants for a gang were fitted to the 42 machines above:

| Cities, seconds | 100,000 sites on 1 node | 4 | 10 | 21 | 42 | 800,000 on 42 |
|---|---|---|---|---|---|---|
| measured | 4.4 | 2.2 | 1.2 | 0.97 | 0.81 | 2.3 |
| forecast | 4.1 | 1.8 | 1.1 | 0.98 | 0.97 | 2.6 |

## What it came to

A second set of machines was to say how far the targets still are. A `quick` build of 977ff8bc took turns with ff42fc08's release, point by point. Each figure is one run, and [the raw lines](../runs/results/where-a-gang-waits.txt) have them all.
All 16 pairs of answers were within 0.04 of their bounds of each other. The new build's fit of cities came first, on fresh memory. The time ran out after one point of `strong`'s path, which took 11.6 s.

| Case | | Seconds: 977ff8bc | ff42fc08 | Gain | The target's gain |
|---|---|---|---|---|---|
| cities | a first point | 9.5 | 16.8 | 1.8 | |
| | four points 1% apart | 3.2 to 5.1 | 4.6 to 6.8 | 1.3 | 3 |
| | six points of an optimizer's path | 2.6 to 7.1 | 5.6 to 9.7 | 1.9 | 3 |
| | a whole fit, with its upload | 23.6 | 55.5 | 2.4 | 3.9 |
| strong | a first point | 14.8 | 28.3 | 1.9 | |
| | two points 1% apart | 7.4 to 7.5 | 13.7 to 16.4 | 2.0 | 4.4 |
| | a whole fit | 27.6 | 94.7 | 3.4 | 3.6 |
| medium | the tile Cholesky of 150,000 sites, twice | 16.4 to 16.5 | 20.9 to 22.2 | 1.3 | 2.1 |

**Every target is missed, and the fit of cities is no quicker than it was.** Its first point's tasks took 301 s against 312, and it was 35% idle. So the changes to the shares are not shown to gain anything, though these machines were slower: ff42fc08's tile Cholesky took 21 s, where it once took 12.6.
The fit of `strong` now takes two evaluations. The path of cities comes to 945 evaluations an hour, against 498.

**The near points were 47 to 65% idle, and that was partly our doing.** *Wrong guess:* that with kept predictors a node needs the moments of those cells alone. Its bands read others too. So whenever the shares moved, a new host made them from the sites, while the gang waited.
Our count of what is made twice had looked only at a first point. On 42 local nodes, over four points, the moments of level 3 were made 2,493 times, and with ce1ec9f5 928 times, for 784 cells. The bits are the same. That has not been timed on separate machines.

## What is left

- The gang idles for over five seconds before a fit's first task. The driver orders its blocks and seeks their neighbours alone, and the gang cannot order the sites until it has a run.
- A patch of level 1 cannot be lent, though at a first point those are more work than the finest. Nor can a product.
- A task fetches the chunks that it lacks one at a time.
- The finest patches that now go before the bands delay the chain of upper levels. We have not timed that on a wide gang.
