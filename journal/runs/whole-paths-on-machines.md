# Whole paths and first points on separate machines

> What a whole path of 800,000 sites costs on gangs of 42 machines, and where a first point's time goes.

**The questions.** The earlier runs timed points 12 to 43. What do whole paths cost, point by point? Why does a first point take 12 to 25 s, where its graph explains 5?
And what does each change gain there? One machine has no tunnels, no first contacts and no stalls, so it cannot say.

**The questions for 499 machines.** What do twelve analysts' whole paths give at full size, before and after this work? How long do twelve first points and twelve whole fits take?
And does it shorten a first point if a gang's members all connect to each other at once? First contacts are slow only among more than 256 of these machines.

**The gain is 1.09 times, where the aim was 1.3.** That is 17,100 evaluations an hour, against a goal of 40,000. The last question was not tried: first points had come near their aim without it.

## Before: whole paths at 252daf64

Two analysts at a time had 84 machines of one core (Zen 5) and 4 GiB, with the seed 4101. Each path ran once.

| | `cities` | `medium` | the sphere | `strong` |
|---|---|---|---|---|
| the mean wait, s | 2.42 | 2.40 | 3.22 | 3.99 |
| tasks, core-seconds | 49 | 52 | 72 | 91 |
| a node's regressions, s | 0.81 | 1.00 | 0.92 | 1.86 |
| its products | 0.43 | 0.44 | 0.87 | 0.65 |

From point 25 on, a path is flat. [A first point](../decisions/first-points.md) took 9 to 11 s on fresh nodes.

## What each change gained

Few of these have three alternating runs on real machines. Most are of the modelled gang on a crowded host, and each entry says how its own were taken.

| Change | By itself | Kept |
|---|---|---|
| [Covariances from earlier points](../decisions/precedents.md) | whole paths 1.3 and 1.6 times **slower** on 42 machines | no |
| [Thinned patches, smooth predictors first, and a first point's budget](../decisions/thinned-patches.md) | `strong` 1.14 to 1.25; the others 1.00 to 1.02 | yes |
| [Two bases on a node](../decisions/thinned-patches.md#two-bases-on-a-node) | 1.5 at a return to an anchor | yes |
| [The far field](../decisions/far-field-turns.md) | the sphere 1.10, `strong` 1.06, the others 1.03 | yes |
| [The pairs](../decisions/trimming-the-pairs.md) | about 3% of a later point's first phase, and 7% of a first one's | yes |
| [Chunks fetched ahead](../decisions/first-points.md) | 0.4 s of a first point, by its timers | yes |
| [A next fit in the last one's places](../decisions/first-points.md#an-analysts-next-fit) | its first point took 3.8 to 6.5 s for 7.7 to 13.2, in the runs below | yes |
| [The warm start, and the gradient's parcels](../decisions/gradient-and-start.md) | whole fits of `medium` took 23.5, 25.6 and 24.1 s for 26.5, 27.6 and 24.6; `strong` 35.5, 32.8 and 29.8 for 32.5, 36.0 and 33.7 | yes |
| [Fewer acknowledgements, and loans of level 1](../decisions/packets-and-wake-ups.md) | nothing | no |
| Sharper lemmas for the probes, the expansions or the rough operator | at most 4% of the tasks each, by estimates | not built |

In those same turns on 42 machines (Zen 4), an early state of the thinned patches took 30.6, 30.9 and 29.3 s for a whole fit of `strong`, but **28.8, 29.3 and 28.2 for `medium`.** We did not find why. The runs below do not show it.

## Twelve analysts on 499 machines

Release builds of 5f7bdd7f and then of b0638bdf ran **once each,** as new clusters on one set of machines (Zen 5). Nothing had been tuned to the seed, 90317. [The client's lines](results/whole-paths-on-499.txt).
b0638bdf lacks the later [limit on turns](../bugs/turns-on-smooth-spheres.md), under which six points of the benchmark's sphere kept theirs. It also lacks [two mends](../bugs/costs-of-the-thinned-patches.md), of which one may make first points near the peak of `strong` dearer.

| A cell is 5f7bdd7f, then b0638bdf | An hour | The first paths, s in all | Gain on those | Wait: mean, s | slowest 1% | Tasks, core-s |
|---|---|---|---|---|---|---|
| `cities` | 5,870, 6,280 | 1,263, 1,180 | 1.07 | 2.46, 2.29 | 7.0, 6.1 | 51, 48 |
| `medium` | 2,970, 3,140 | 729, 701 | 1.04 | 2.42, 2.30 | 5.5, 5.3 | 52, 49 |
| rings | 2,690, 2,910 | 714, 667 | 1.07 | 2.68, 2.48 | 7.3, 5.1 | 56, 52 |
| the sphere | 2,300, 2,550 | 919, 835 | 1.10 | 3.13, 2.83 | 8.5, 6.5 | 69, 58 |
| `strong` | 1,780, 2,200 | 1,176, 953 | 1.23 | 4.04, 3.27 | 11.8, 8.3 | 92, 70 |
| **all** | **15,600, 17,100** | 4,800, 4,336 | **1.11** | **2.77, 2.53** | 9.0, 6.7 | 60, 53 |

Two of the twelve first paths were 1% slower, one of `cities` and one of `medium`. No evaluation took a second attempt, and only those under way at the end were cancelled.
All 2,368 answers of the second run were held against the first's, and agree to 0.2 of their bounds. Four on the rings were held against exact values, and were off by at most 0.02 of their bounds.

5f7bdd7f's 11,500 an hour was of other machines, and of early points. **Most of the step from there to 17,100 is not the program's.**

| Aim | 5f7bdd7f | b0638bdf | |
|---|---|---|---|
| 1.3 times on whole paths | | 1.09 | missed |
| 1.3 times on each dataset | | 1.04 to 1.23 | missed |
| The slowest first point in 12 s | 14.9 | 12.3 | narrowly missed |
| The median whole fit in 20 s | 28.5 | 24.6 | missed |

### Where the time goes

**The limit.** The second roofline puts a warm point at 16 µs a site on such a core, which is an estimate. That is 12.8 core-seconds, or **0.31 s** on a twelfth of the machines. It counts no repeated work, no anchor and no traffic. A point waits eight times that.

These are the means of 174 traces of b0638bdf, in seconds from a point's start. The last column is of 201 of 5f7bdd7f.

| Phase | Half had ended | 90% | The last | A node's tasks | Its wait before them | The last tenth's work, over the mean | Its tasks before |
|---|---|---|---|---|---|---|---|
| basis | 0.22 | 0.26 | 0.31 | 0.03 | 0.01 | 1.07 | 0.03 |
| regressions | 1.13 | 1.24 | 1.35 | 0.99 | 0.05 | 1.12 | 1.05 |
| probes | 1.39 | 1.40 | 1.41 | 0.04 | **0.28** | 1.09 | 0.04 |
| packages | 1.73 | 1.77 | 1.80 | 0.09 | 0.06 | 1.09 | 0.12 |
| products | 2.06 | 2.13 | 2.20 | 0.46 | 0.04 | 1.10 | 0.54 |
| the check | 2.30 | 2.30 | 2.32 | 0.05 | 0.08 | 1.04 | 0.05 |

| A machine's core, over the whole run | Mean | 10% to 90% of the machines |
|---|---|---|
| computing: the worker | 52% | 49 to 55 |
| waiting for other nodes | 25% | 22 to 28 |
| sending: the kernel and the tunnel | 13% | 11 to 15 |
| sending: the node's own threads | 4% | 4 to 5 |
| taken by the hypervisor | 6% | 4 to 8 |
| on disk | 0% | |

**Why the last were last.** They spent a tenth more time in their tasks, and waited no longer than the others. In the first phase they had often lent all that they could. A machine's passing stalls decide [which it is](../decisions/packets-and-wake-ups.md#where-the-waits-lie).

### Twelve whole fits

They ran on each cluster after its paths, and include each client's reading and upload, on one machine of eight cores. All converged.

- A fit's first evaluation took 8 to 13 s. Outside its evaluations a fit took 7 to 14 s: the client, the upload and the warm start.
- In both runs, five second evaluations had only 22 to 31 nodes. Those were mostly of the fits whose first had ended soonest. We did not trace that.
- In both runs, one fit of `cities` took seven evaluations and a minute. With b0638bdf it started at a variance of 214, where the peak has 1.2.

## Three alternating runs on one machine

    bench/analysts.py --seed 60217 --nodes 30 --analysts 5 --sites 200000 --points 40
    bench/analysts.py --seed 60217 --nodes 28 --analysts 12 --sites 20000 --points 50

Release builds took turns on 32 quiet cores. The figures are evaluations an hour, each analyst at the pace of its first path. The paths were cut short, and early points may gain more than later ones.

| Runs 1, 2 and 3 | 5f7bdd7f | c991b352 | By the medians |
|---|---|---|---|
| 200,000 sites | 3,720, 4,510, 4,700 | 5,240, 5,560, 5,340 | 1.18 |
| 20,000 sites | 38,700, 39,800, 37,900 | 46,000, 40,900, 44,200 | 1.14 |

The first run of 5f7bdd7f waited 16 s for its host's processors, and the others under one. Every dataset was quicker in every pair. The fullest node held up to 8% more memory in five of the six pairs.
Each run but the first was held against one of the other program, and they agree to 0.3 of their bounds.

The same builds took turns on fits, gradients and maps of 2,000 and 50,000 sites, through the shell and Python. Those took 21.0, 19.8 and 19.7 s in all, and then 18.5, 17.4 and 19.6.
All 18 medians fell, but most ranges overlap, and nine of the 54 pairs were slower, by up to 14%.

## What was checked

The independent testing of b0638bdf found no wrong answer, and [two regressions in cost](../bugs/costs-of-the-thinned-patches.md). The review of the far field found [one](../bugs/turns-on-smooth-spheres.md). All three are mended, but nobody else has tried those mends.

| Check | What ran | Result |
|---|---|---|
| Exact values on rings | 78 points of nine short paths on gangs of 3 or 4, and 10 first points of 204,864 sites | at most 0.29 of their bounds |
| `tests/path_losses.py wide`, seed 7301 | 42 faults, 68 points | all 59 with a twin had its bits |
| The checker, seed 7302, with `--stored-sites 80000` | 11 faults, 1,561 answers, of which only 6 were on the stored form | all 24 promises kept |
| The far field, on 14 layouts | 152 drawn problems against 252daf64, and 104 of them against all double or every entry | at most 0.13 of their bounds |
| A whole fit of 800,000 sites on 28 local nodes, after the mends | the leader was killed in its first evaluation | it converged in 12.5 s, to the same peak |

Lemmas 14(f) and 39 were refereed by someone who had not written them. No path of 150 points was held against exact values at every point.

## What stands in the way

- **Tasks take 53 core-seconds,** which caps these machines at 34,000 an hour with no sending or waiting at all. So 40,000 needs less arithmetic, and next to no overhead besides.
- **The arithmetic has no large part left.** The rotations run at 75 to 90% of the peak, and the far field's products at 70%. A third of the pairs are made again at borders, and every one has a witness.
- **Even free pairs would not do.** A point that took all of them from earlier points had 28 core-seconds of tasks for 47, and still waited 1.66 s for 2.04.
- **A worker computes for half of the time.** A ninth fewer packets changed nothing, and nor did more to lend.
