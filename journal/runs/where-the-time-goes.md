# Where the main job's time goes on 499 machines

> A point waits 3.9 s at ed0e8cf2, over six times the hardware's limit, where 2bd36ceb waits 7.7. Over half of that is tasks. A lost rack still costs up to 31 s.

**The question.** What does the program give at full size, and what do its machines do meanwhile? One machine has no tunnels, no stalls and no slow members, and 42 have no crowded leader.

    bench/analysts.py --server URLS --seed 770231 --sites 800000 --warmup 60 --seconds 150 --traces FOLDER --json FILE
    bench/phases.py FOLDER/*
    bench/machine.py report FROM TO FILES

The machines have one core of AMD EPYC (model 17, 2.6 GHz) and 4 GiB, and share their hosts with others. Traffic goes through tunnels on their own cores.
Another set of machines can differ by a factor of two, so the 11,800 an hour that 2bd36ceb once gave cannot be held against these figures.

**The limit.** The second roofline puts a warm point at 16 µs a site on a core of 94 Gflop/s. These cores have half its vector width, so we take 30 µs: an estimate.
That is 24 core-seconds, or **0.6 s** on a twelfth of the machines, and 74,000 an hour. It counts no repeated work, no anchor and no traffic.

## 49cfcac6

One run of the `quick` build. None of its 498 evaluations failed. The answers were not held against another program's.

| | An hour | Wait: mean | median | slowest 1% | Tasks, core-s |
|---|---|---|---|---|---|
| `cities` | 3,639 | 3.97 s | 3.50 | 8.7 | 76 |
| `medium` | 1,630 | 4.39 | 4.32 | 8.9 | 93 |
| rings | 1,536 | 4.74 | 4.51 | 8.2 | 98 |
| the sphere | 1,229 | 6.14 | 5.65 | 14.7 | 116 |
| `strong` | 1,040 | 6.89 | 6.39 | 18.6 | 150 |
| **all** | **9,073** | **4.81** | 4.43 | 11.0 | 97 |

The twelve first points took 12 to 19 s, on gangs of 39 to 42. The phases are means of 56 traces, in seconds from a point's start:

| Phase | Half had ended | 90% | The last | A node's tasks | Its wait before them | The last tenth's work, over the mean |
|---|---|---|---|---|---|---|
| basis | 0.57 | 0.65 | 0.77 | 0.17 | 0.01 | 1.04 |
| regressions | 2.21 | 2.51 | 2.80 | 1.87 | 0.06 | 1.17 |
| probes | 2.84 | 2.86 | 2.89 | 0.05 | **0.66** | 1.10 |
| packages | 3.35 | 3.41 | 3.51 | 0.17 | 0.25 | 1.07 |
| products | 4.02 | 4.21 | 4.46 | 0.67 | 0.09 | **1.41** |
| the check and the ending | 4.62 | 4.64 | 4.72 | 0.11 | 0.55 | 0.96 |

| A machine's core, over the whole window | Mean | 10% to 90% of the machines |
|---|---|---|
| computing: the worker | 49% | 43 to 57 |
| waiting for other nodes | 32% | 24 to 40 |
| sending: the kernel and the tunnel, with about 2 points of the kernel's own upkeep | 10% | 8 to 11 |
| sending: the node's own threads | 3% | 3 to 4 |
| taken by the hypervisor | 6% | 3 to 11 |
| on disk | 0% | |

**Why the last were last.** In the regressions they had 4% more tasks, each 15% longer. In the products they had 10% fewer, each 65% longer: slower machines with dear spans, which the shares did not see.
Only a quarter of the late nodes were late again seven points later, where chance gives a tenth. So much of the tail is a machine's passing stall. One member was excluded from a run, in the warm-up.

**Why tasks are dear.** A warm point of `cities` takes 65 core-seconds. An anchor takes 115 to 135. On `medium` and the rings two points in three make their kriging weights again, for 98 against 73.
The leader's machine was 43% busy in a profile of 15 s.

## What was tried on that evidence, and lost

**Two gangs on the same nodes,** so that each fills the other's waits. On 84 machines, two analysts (`cities`, `medium`) ran for 70 s each way, once:

| | Mean wait | Tasks, core-s | GB |
|---|---|---|---|
| both on all 84 (`--width 84`) | 6.37 s | 111 | 1.9 |
| apart, on 34 and 49 | 4.46 | 96 | 1.3 |

Every later point was slower when shared. A task cannot be interrupted, so each of a point's two dozen hops can wait for a task of the other gang. The workers stayed idle for over half of the time.

**The compiler's settings.** Five builds of `examples/gang` ran side by side, three times, with four points of 200,000 sites on ten nodes. Against the usual release, in processor time:
whole-program optimization gained 1 to 3%, thin 0%, one unit of code for each crate 0 to 3%, and `target-cpu=x86-64-v3` 0 to 2%. The hot loops already choose their instructions as they run. None is worth its time in the build.

An attempt to overlap gangs at full size, by two clusters on the same machines, found [a bug](../bugs/voters-drown-in-retries.md) instead.

## After lasting weights, couplings and the new shares

**The questions.** What do they give together at full size, against 2bd36ceb on the same machines? What does a lost rack cost? And do two clusters on the same machines now elect their leaders?

A `quick` build of 0df881fa ran first, and then a release build of 2bd36ceb, **once each,** on one new set of the same kind of machines. The window is from 60 to 205 s.
0df881fa still had the rough witnesses, which were [taken out afterwards](rough-witnesses-and-couplings.md) and had saved about 3% of a point on one node.
Neither had a failure or a second attempt. The 332 points that both reached agree to 0.16 of their bounds.

| A cell is 2bd36ceb, then 0df881fa | An hour | Wait: mean, s | median | the longest |
|---|---|---|---|---|
| `cities` | 2,630, 4,720 | 5.5, 3.1 | 4.9, 2.8 | 15.8, 9.0 |
| `medium` | 1,170, 2,310 | 6.4, 3.1 | 5.4, 2.9 | 17.0, 6.8 |
| rings | 1,140, 1,940 | 6.3, 3.7 | 5.9, 3.3 | 13.8, 7.0 |
| the sphere | 840, 1,760 | 9.0, 4.1 | 7.5, 3.8 | 20.5, 10.3 |
| `strong` | 820, 1,390 | 8.3, 5.2 | 7.4, 4.5 | 18.8, 10.5 |
| **all** | **6,600, 12,100** | **6.6, 3.6** | 6.0, 3.2 | 20.5, 10.5 |

**That is 1.8 times, where the aim was 2.1 times and 25,000 an hour.** The slowest 1% waited 17.8 and 9.2 s. The wait is six times the limit of 0.6 s.
The ratio flatters: the quicker program is further along its paths within the window, where points are cheaper, and the hosts' other guests may have changed between the runs.
On other machines 2bd36ceb once gave 11,800, with 61 core-seconds of tasks for a point. Here it needed 111, and 0df881fa needed 76.

The twelve first points took 18 to 39 s, and then 14 to 18 s, but for one of 30 s. Another had a gang of only 27 ([why](../decisions/lost-racks.md#first-points-and-shares)). These are 64 traces of 0df881fa:

| Phase | Half had ended | 90% | The last | A node's tasks | Its wait before them | The last tenth's work, over the mean |
|---|---|---|---|---|---|---|
| basis | 0.36 | 0.41 | 0.49 | 0.07 | 0.02 | 1.02 |
| regressions | 1.55 | 1.69 | 1.81 | 1.34 | 0.05 | 1.11 |
| probes | 1.85 | 1.86 | 1.89 | 0.05 | 0.32 | 1.12 |
| packages | 2.34 | 2.39 | 2.47 | 0.15 | 0.10 | 1.04 |
| products | 2.80 | 2.95 | 3.13 | 0.69 | 0.03 | 1.26 |
| the check and the ending | 3.28 | 3.29 | 3.31 | 0.09 | 0.38 | 1.00 |

A core was 53% computing, 27% waiting, 13% sending, 7% taken by the hypervisor and 0% on disk. The leader's machine was idle for 38% of the time.
The last nodes of the products have a quarter more time in them: [whichever machine is slow just then](../decisions/idle-time.md#what-is-left).

**A rack of 32 with the leader** was cut off from 0df881fa at about 220 s, for good. The points that it met took **11 to 24 s,** against an aim of 12. The next minute had 9,800 an hour, which is 78% of the minute before. Nothing failed.

## What stands in the way

- **Tasks alone take 76 core-seconds,** or 1.8 s on a perfectly busy gang. That caps these machines at 24,000 an hour. The regressions are over half of it, and the products a quarter. Each kernel that was tuned gained about a tenth.
  The largest step left is [equal boxes across spans](../decisions/couplings.md) in the far field, which needs another graph.
- **Three barriers remain,** and each waits for a stall that no share can foresee. A product is too dear to lend.

## The final program

**The questions.** What does the round's last program give at full size, against 2bd36ceb in three alternating runs on fresh data? What do a lost rack and twelve whole fits cost now?
And, on the same machines: now that members no longer crowd the leader, how long do the points of a hundred million sites take, and does their fit end?

Release builds of 2bd36ceb and ed0e8cf2 took turns on one new set of 499 machines with AVX-512, each time as a new cluster. Nothing had been tuned to the seed, 881207. The window is from 60 to 180 s. [The client's lines](results/last-run-on-499.txt).

| Runs 1, 2 and 3 | 2bd36ceb | ed0e8cf2 |
|---|---|---|
| **evaluations an hour** | **5,490, 5,550, 5,700** | **10,710, 11,370, 11,220** |
| the mean wait, s | 7.9, 7.7, 7.6 | 4.05, 3.84, 3.86 |
| the longest, s | 26, 26, 28 | 15, 18, 16 |
| the slowest first point, s | 40, 36, 54 | 23, 25, 22 |
| tasks, core-seconds a point | 126, 124, 126 | 90, 85, 88 |
| their share of a gang's time | 39, 39, 41% | 54, 49, 56% |
| GB a point | 2.2 | 1.1, 1.0, 1.1 |
| between two points, s | 0.13, 0.14, 0.19 | 0.09, 0.27, 0.10 |

The last four rows of ed0e8cf2's second run include the lost rack below. No evaluation failed or took a second attempt. Each run but the first was held against one of the other program, at about 250 points, and they agree to 0.2 of their bounds.

**That is 1.95, 2.05 and 1.97 times. The aim of 25,000 an hour, which was 2.1 times, is missed.** 2bd36ceb has now given 11,800, 6,600 and 5,600 on three sets of machines, with other seeds and windows, so only the ratio carries over.
It still flatters, since the quicker program is further along its paths. And a30d9597 did not run, so the step from 1.8 cannot be told from a change of machines and seed. The changes since then promised about 6% together.

These are 54 traces of the first run:

| Phase | Half had ended | 90% | The last | A node's tasks | Its wait before them | The last tenth's work, over the mean |
|---|---|---|---|---|---|---|
| basis | 0.59 | 0.65 | 0.72 | 0.12 | 0.06 | 1.01 |
| regressions | 2.01 | 2.23 | 2.41 | 1.67 | 0.09 | 1.11 |
| probes | 2.51 | 2.53 | 2.55 | 0.05 | **0.51** | 1.07 |
| packages | 3.12 | 3.19 | 3.26 | 0.16 | 0.14 | 1.03 |
| products | 3.69 | 3.81 | 3.95 | 0.76 | 0.08 | 1.09 |
| the check | 4.10 | 4.11 | 4.12 | 0.07 | 0.14 | 0.99 |

[Lent products](../decisions/lent-products.md) seem to have shortened the last wait, from 0.38 s. The longest is now that for the last regression. The machines' own use of their cores was not collected this time.

**What stands in the way.** Tasks take 88 core-seconds, which caps these machines at 20,400 an hour with no waiting at all. The regressions are over half of that, and [their profile is flat](../decisions/first-phase.md).
[Anchors and misses](../decisions/early-points.md) are only a sixth. No tuning that we know gives 25,000 here; it takes a method with less arithmetic.

### A lost rack: missed, and worse than last time

A zone of 31 machines with the leader was cut off from the second run, for good. The cut took 5.6 s to reach all machines. Nothing failed. This is one cut, as was the last.

| | Aim | 0df881fa | ed0e8cf2 |
|---|---|---|---|
| the points under way, s | | 11 to 24 | up to 17 |
| the worst wait, s | 12 | 24 | **31** |
| the next minute's rate, over the last one's | 80% | 78% | **57%** |

A new leader led 6.2 s after the cut began, and moved the lost members' work 1.7 s later. So the repairs no longer have the long tail that [we mended](../decisions/lost-racks.md). **But each fit's next point took 14 to 31 s.** We see two parts of that, and have traced neither.

- Eight submissions timed out after 5 s, and were sent again. The leader evicted the zone and changed the voters at about that time.
- The points then ran for 10 to 21 s, on gangs of 38 to 49. Their newcomers probably fetched sites one chunk at a time. Several gangs grew to 49 although the cluster had shrunk, and shrank again later.

The rule that evens out wide gangs is new, and may have added to those moves. It was not run without that rule.

### Twelve whole fits: missed

`bench/crowd.py` took 30 to 70 s, with a median of 37, against an aim of 20. That is one run, and includes each client's reading and upload of its file on one machine of four cores. All converged.
First evaluations took 12 to 27 s. Five second ones ran on only 22 to 31 nodes, and one fit of `strong` needed five evaluations.
