# The manual's figures before they were measured again

This was the page on performance until a30d9597. **Each figure is of the commit named beside it,** and the targets are those that the work of that time was set.
[The manual](../../../docs/performance.md) has today's figures.

Unless a section says otherwise, its figures are from one virtual machine that ran nothing else: 32 AMD EPYC cores with AVX2 but no AVX-512, and 128 GiB, on a shared host.
Its nodes are processes, so their traffic crosses no real network. Builds are for release, and a range runs from the best run to the worst of three, unless it says otherwise.
The journal has the [raw runs](fourth-speed-round.md), and [older builds' figures](README.md) from separate machines.

## Twelve analysts

    bench/analysts.py --nodes 28 --seed 7310926 --sites 800000 --warmup 30 --seconds 110 --drain 1
    bench/analysts.py --nodes 28 --seed 7310926 --sites 30000 --points 50

They share 28 nodes of one thread on the machine above. Each has a dataset of one of five kinds, and asks for one point at a time. These are three [runs](../baseline-of-2bd36ceb.md) of fe7bc0c4.

| Sites of each | Evaluations an hour, in all | Mean wait, s | Core-seconds in tasks, an evaluation | MB moved, an evaluation | Idle | Peak GB of a node |
|---|---|---|---|---|---|---|
| 800,000, the start of the fits | 916 to 981 | 40 to 43 | 109 to 112 | 419 to 446 | 8 to 9% | 3.1 to 3.2 |
| 30,000, paths of 50 points | 23,800 to 27,500 | 1.6 to 1.8 | 3.1 to 3.6 | 27 to 29 | 12 to 13% | 0.61 to 0.65 |

**The first row is no steady rate:** a run has only 28 to 30 answers. Its slowest wait was 95 to 112 s, and the waits that the window's end cut off count only until then.

## One evaluation

    bench/scale.py --nodes 28 --threads 1 --seed 90417 --repeats 3 --move 0.05 --opinions 0 cities:800000:28

These are 800,000 clustered sites on 28 nodes of one thread. A dataset's first evaluation also orders its sites; the two later ones are at nearby parameters, as in a fit.

| Evaluation | Commit | Seconds | Core-seconds in tasks | Idle | GB moved | Peak GB of a node |
|---|---|---|---|---|---|---|
| first | 3b8d252e | 7.1 to 7.9 | 161 to 179 | 11 to 12% | 2.7 | 0.79 to 0.81 |
| | ff42fc08 | 10.8 to 12.8 | 212 to 267 | 10 to 15% | 5.5 to 5.6 | 1.05 to 1.06 |
| later (six) | 3b8d252e | 3.4 to 4.5 | 75 to 78 | **19 to 38%** | 0.7 | 0.79 to 0.81 |
| | ff42fc08 | 5.3 to 6.3 | 123 to 146 | 11 to 17% | 1.2 to 1.5 | 1.05 to 1.06 |

The host was quietest during the best run of ff42fc08, here and in the next table, so compare with that. **In a later evaluation the gang idles more than it did.**

## A whole fit

    bench/datasets.py --seed 90417 --datasets data cities:500 cities:20000 cities:800000
    time cholla fit data/cities-20000-90417.csv.gz --json
    time cholla fit data/cities-800000-90417.csv.gz --json --nodes 28 --threads 1

| Sites | Seconds, with the start of its nodes: 3b8d252e | ff42fc08 | Core-seconds: 3b8d252e | ff42fc08 | Peak MB of a process: 3b8d252e | ff42fc08 |
|---|---|---|---|---|---|---|
| 500 | 0.55 to 0.62 | 1.6 to 1.7 | 0.6 | 1.6 to 1.7 | **115 to 122** | 103 to 104 |
| 20,000 | 1.2 | 2.7 to 2.8 | 15 to 16 | 43 to 45 | 1,120 to 1,160 | 2,440 to 2,560 |
| 800,000 | 19 to 22 | 53 to 57 | 359 to 394 | 589 to 652 | 800 to 820 | 1,120 to 1,210 |

## An optimizer's path

    bench/paths.py --against OLD --seed 6104471 --sites 100000 --start 0.5 --points 7 --jobs 8

These are stretches of paths, early and late, on a node of one thread. 1f1b84b8 took each point in turn with 2bd36ceb. A gain is the ratio of their core-seconds, as the median of [three runs](../later-paths-against-2bd36ceb.md).
Here a range runs over a layout's stretches. That build had cheaper witnesses than this release, which are thought to have saved about 3%.

| Layout | Sites | Stretches | Later points: gain | Peak memory, over that of 2bd36ceb | A first point with its gradient: gain |
|---|---|---|---|---|---|
| uniform | 100,000 | 2 | 1.19 to 1.27 | 1.00 | 1.17 |
| cities | 50,000 to 100,000 | 4 | 1.03 to 1.44 | 1.02 to 1.12 | 1.15 |
| roads | 30,000 to 100,000 | 4 | **0.66 to 1.25** | **1.01 to 1.72** | 1.07 |
| swaths | 30,000 to 100,000 | 4 | 1.08 to 1.22 | 0.66 to 1.04 | 1.26 |
| raster | 50,000 to 100,000 | 4 | 1.03 to 1.34 | 0.85 to 1.00 | 1.22 |
| stations | 50,000 to 100,000 | 4 | 1.02 to 1.05 | 0.95 to 1.14 | 0.99 |
| sphere | 30,000 to 100,000 | 4 | 1.14 to 1.20 | 0.95 to 1.00 | 1.28 |
| slab | 50,000 | 1 | 1.04 | 1.08 | 1.17 |
| cube | 15,000 | 2 | 0.95 to 1.02 | 0.97 to 0.98 |  |
| boreholes | 15,000 | 2 | 1.06 to 1.08 | 1.02 to 1.08 |  |
| uniform, no nugget | 100,000 | 2 | 1.15 to 1.18 | 0.99 to 1.03 |  |
| `strong` | 200,000 to 400,000 | 2 | 1.25 to 1.34 | 0.55 to 1.05 |  |
| `medium` | 200,000 | 1 | 1.19 | 1.00 |  |
| `cities` | 100,000 | 1 | 1.02 | 1.02 |  |
| `cities` on four nodes | 200,000 | 1 | 1.28 | 1.00 |  |

**The targets are missed.** Later points were to gain 1.5 in the geometric mean, and gain 1.10. A first point with its gradient was to gain 1.4, and gains 1.16.
No case was to be slower or larger, but [one stretch of smooth roads](../later-paths-against-2bd36ceb.md#the-roads) with little noise is both. Whole fits gain 0.92 to 1.15, and a map 1.19.

## Separate machines

    bench/analysts.py --server URLS --seed 770231 --sites 800000 --warmup 60 --seconds 145

Twelve analysts share 499 virtual machines of one core with AVX-512 and 4 GiB, whose traffic uses the same cores. This is [one run](../where-the-time-goes.md) of a `quick` build of 0df881fa.
Other sets of such machines can differ by a factor of two. The case `strong` has a log-likelihood near zero.

| | `cities` | `medium` | rings | the sphere | `strong` | all |
|---|---|---|---|---|---|---|
| analysts | 4 | 2 | 2 | 2 | 2 | 12 |
| evaluations an hour | 4,720 | 2,310 | 1,940 | 1,760 | 1,390 | **12,100** |
| the mean wait, s | 3.1 | 3.1 | 3.7 | 4.1 | 5.2 | 3.6 |
| the longest, s | 9.0 | 6.8 | 7.0 | 10.3 | 10.5 | 10.5 |

2bd36ceb gave 6,600 an hour on the same machines. The twelve first points took 14 to 30 s. When 32 machines with the leader were cut off, the longest wait was 24 s, and the next minute had 78% of the rate.
`bench/phases.py` and `bench/machine.py` show where such a run's time goes.

On 42 such machines a whole fit of `cities` by `cholla fit` took 23 and 31 s. Points 2% apart (`bench/scale.py --move 0.02`) took a median of 2.7 s there, and 1.9 s on 84 or 128 ([at 1b888392](../forty-two-machines.md)).
The tile Cholesky of 150,000 sites took 16 s on 42 machines, and moved 5.8 GB ([at 977ff8bc](../../decisions/where-a-gang-waits.md#what-it-came-to)).

## Ordering the sites

    bench/startup.py --sites 800000 --nodes 28 --answer

A gang prepares a dataset before its first evaluation. The [runs](../../decisions/distributed-ordering.md#figures) are of `quick` builds from 0c98813a on, and the larger ones take a file by `--data`.

| Sites | Nodes | Seconds to prepare | |
|---|---|---|---|
| 800,000 | 28 | 0.5 to 0.6 | |
| 10,000,000 (two runs) | 30 | 2.0 to 2.2 | |
| 100,000,000 (one run) | 30 | 25 | after an upload of 42 s; the evaluation was cancelled |

These are [single runs](../../decisions/hundred-million.md) of `quick` builds. The first four are on virtual machines of one core and 4 GiB, with the sites of `tests/millions.py` or `bench/growth.py`.

| Target | Result |
|---|---|
| ten million sites on 64 machines, within 60 s of the upload | 38 s at about ce8ef354, with 2.2 GiB on the fullest node; a later point took 25 s. **Earlier builds took 62 to 102 s in five runs, on older processors.** One outlived a zone of four, with the same bits |
| a hundred million sites: the exact answer, a later point within 30 s, and a zone outlived | The exact answer took 110 s from the upload, on 491 machines, with 2.9 GiB on the fullest. **A later point [took 224 s](../../decisions/hundred-million.md#the-full-size), and no zone was lost at this size** |
| a quarter of that: 25 million sites on 124 machines | 50 s for a first point, 21 to 24 for a later one, and 37 if a zone is lost under it. A whole fit took 164 s. **A map of a million cells ran out of memory** (`bench/hundred_million.py`) |
| from a million sites on 24 nodes to four million on 96, no node's memory or bytes grow by over 30% | **Missed.** The fullest node's memory grew by 6 to 29% in five models, and by 87% with replicates. The most bytes sent grew by 27 to 103%. The sphere gave no answer, before [a fix](../../bugs/grids-near-a-pole.md); four million sites there have since passed on eight local nodes |
| 800,000 sites fit in `--memory 4GiB` on one node, with standard errors | [Met](../../decisions/memory-a-site.md) by three cases with four threads, and by `medium` with eight. `strong` lost three of its seven points. Such a node takes [at most ten workers](../../../docs/operations.md#memory), whatever `--threads` says |

## Large panels

    CHOLLA_KERNELS=avx2 bench/sensors.py fit --stations 20000 --seed 1 -- --nodes 1 --threads 4

These are fits of 20,000 stations at 24 times, with a tenth missing. Each is a single run of 24c4b1fa in the `quick` profile, on a busy EPYC (Zen 5) that was held to AVX2.

| Case | Seed | Evaluations | Seconds | Core-seconds | GiB |
|---|---|---|---|---|---|
| daily | 1 | 1 | 74 | 206 | 3.9 |
| `--case hourly` | 2 | 4 | 268 | 868 | 5.3 |
| `--case hourly --towns` | 7 | 2 | 217 | 624 | 4.9 |
| `--case smooth` | 3 | 2 | 263 | 857 | 5.2 |

**The target of 1,200 core-seconds is met there.** 3b9f3e80 took 905 for the first row. The start was tuned on these datasets, and a CPU that has only AVX2 may miss the target in the last three cases.
On such an EPYC, quiet, one evaluation of 5,000 stations with its gradient takes 27 to 28 core-seconds, against 40 to 47 at 3b9f3e80, in three runs each.

**800,000 stations at 24 times [got a checked evaluation](../../decisions/large-panel-fits.md#800000-stations),** with a bound of 1.3e-9. That took 513 s and 9,900 core-seconds on 25 machines of 8 cores and 32 GiB, in one run of 8be71129. It was refused on 20.

## Rows of many days

    bench/days.py --binary target/quick/cholla --threads 1 days:0.2 days:0.53 days:1 days:2 days:5 moments:0.53

One log-likelihood of 200,000 rows on 15 days under `spacetime`. Each is a single run of dbdc6471 in the `quick` profile, on one thread of a machine with over twice as many busy threads as cores, with rows like those that the script draws. All passed at the first attempt.

| Times | `time_range` | Core-seconds | `cholla plan` | Times space alone | GB |
|---|---|---|---|---|---|
| whole days | 0.2 | 90 | 82 | 7 | 2.3 |
| | 0.53 | 163 | 111 | 13 | 2.6 |
| | 1 | 161 | 123 | 13 | 2.8 |
| | 2 | 135 | 140 | 11 | 2.6 |
| | 5 | 60 | 124 | 5 | 2.6 |
| any moments | 0.53 | 164 | | 13 | 2.7 |
| 209,631 rows of CO2, on the sphere | 0.53 | 338 | 128 | 18 | 3.5 |

The second row's mirror image, which has another order and factor, took 121 core-seconds as the machine grew quieter, and agreed to 1.2e-10.
Space alone took 12 core-seconds for the second row, and 19 for CO2. **The targets of ten times space alone, and of 150 core-seconds for CO2, are not met.** The second row used to be refused after 728, and CO2 took 434 ([the journal](../../decisions/space-and-time.md)).

## The tile Cholesky

    bench/gangs.py run --nodes 28 --gangs 28 --sites 50000 150000 --precisions mixed --seed 20270108

| Sites | Seconds: 17636530 | a64845c3 | GB moved: 17636530 | a64845c3 |
|---|---|---|---|---|
| 50,000 | 2.3 to 2.5 | 2.6 to 2.9 | 1.4 | 2.7 |
| 150,000 | 10.5 to 11.6 | 12.1 to 12.5 | 4.4 to 4.5 | 8.2 to 8.3 |

**The target of 6 s for 150,000 sites is missed.** The journal says [where the time goes](../../decisions/listed-updates.md).

## The first version, ScaLAPACK and GPBoost

    cholla simulate --case medium --sites 40000 --seed 90417 --output m.csv
    cholla loglik m.csv --variance 1 --range 0.1 --smoothness 0.5 --nugget 0.05 --nodes 28 --threads 1 --json
    bench/scalapack/run.py --sites 40000 --ranks 28 --grid-rows 4 --blocks 128

| 40,000 sites on 28 cores | Seconds | Idle | GB moved |
|---|---|---|---|
| 34237c87 | 1.0 to 1.1 | 36 to 37% | 0.3 |
| with `--method cholesky` | 1.9 to 2.1 | 44 to 47% | 1.1 |
| the first version, ab7a414 | 4.2 to 6.7 | 25 to 30% | 9.4 |
| 34237c87 with `--precision double` | 36.7 to 39.9 | 16 to 18% | 71 |
| ScaLAPACK's `pdpotrf`, over shared memory | 37.4 to 38.0 | | |

Cholla's four answers agree to 8e-11. The far field's bound lacked a term at 34237c87, which has been added since. **All double is no quicker than ScaLAPACK,** though it also makes and checks the matrix. Only one grid and block were tried. At the rate of `dgemm`, a dense factor would take 20 to 21 s.

    bench/peer.py FOLDER/NAME.csv.gz --threads 8 --smoothness 0.5

| A whole fit of | Seconds: 34237c87 | GPBoost 1.8.0 | Core-seconds: 34237c87 | GPBoost | Cholla's log-likelihood is higher by |
|---|---|---|---|---|---|
| `jason3_wind`, 18,973 rows | 1.3 to 1.5 | 7.2 | 7 to 8 | 21 to 22 | 2.84 |
| `argo_temp`, 32,436 rows | 2.3 to 2.5 | 15.5 to 15.6 | 13 to 15 | 46 | 0.08 |

## Losing nodes

    bench/losses.py --nodes 28 --sites 800000 --seed 16123302 --repeats 2 kill leader zone
    bench/losses.py --nodes 28 --sites 800000 --seed SEED --seconds 60 churn
    bench/losses.py --nodes 28 --sites 800000 --seed SEED --seconds 1 upgrade

The first had two [runs](../../decisions/many-losses.md#heirs-that-lack-room), of e240fd11. Each fault comes half way through an evaluation whose calm twin takes 7.1 to 7.7 s. Every answer had its twin's bits.

| Fault | Further seconds | Target |
|---|---|---|
| a member is killed | 0.7 to 1.1 | at most 2: met |
| the leader is killed | 0.8 to 1.0 | at most 5: met |
| a zone of seven nodes is killed, and an eighth node a second later | 5.3 to 6.2 | at most the calm time and 5 more: met |
| a member gets SIGTERM (three runs of 926ff327) | -0.9 to 0.1 | next to nothing: met |

Under the load of twelve analysts, in one run each, nobody was refused and every answer kept its bits:

| Fault | Commit, seed | Evaluations an hour, calm | Harmed | Target |
|---|---|---|---|---|
| a node is replaced every 5 s | 34237c87, 14863917 | 584 | 442, or 76% | 70%: met |
| every node is upgraded in turn | the numerics of 3b9f3e80, 3176642 | 625 | 374, or 60% | no failure: met |

The tile Cholesky and maps have met such churn only at 30,000 and 50,000 sites, where c882ae0c kept 92 and 96%.

## Reading a table

    bench/reading.py --rows 10000000 --patience 40 OLD_PROGRAM:OLD_CHECKOUT target/release/cholla:.

Seconds from 10 million rows to a dataset on a node of four threads, with ff42fc08's in brackets. Each range is of three [runs](../../decisions/long-files.md#on-a-machine-of-its-own), on 32 AMD EPYC cores that ran the cases side by side.

| Interface | Plain CSV | With a factor | Parquet, with a factor | The client's peak, GB |
|---|---|---|---|---|
| HTTP | **3.3 to 4.0** (2.7 to 3.3) | **4.8 to 5.4** (3.3 to 3.8) | | |
| the shell, until its evaluation is refused | 6.8 to 7.6 (9.4 to 14) | 7.5 to 8.5 (22 to 24) | 6.4 to 8.2 (30 to 35) | 1.2 to 1.4 (1.5 to 2.1) |
| Python, a file | 8.3 to 9.5 (over 40) | 12 to 13 (over 40) | 9.4 to 11 (over 40) | 0.8 to 1.4 |
| Python, a frame | 4.9 to 5.8 (30 to 34) | 9.2 to 10 (over 40) | | 1.4 to 1.9 |
| R, a file | 18 to 20 (over 40) | 24 to 25 (over 40) | 22 to 24 (over 40) | 1.7 to 2.7 |
| R, a frame | 12 to 14 (over 40) | 19 to 21 (over 40) | | 1.6 to 2.5 |

**An upload in one HTTP request is slower than at ff42fc08,** by up to a fifth, and by half with a column of text. It now also looks for codes and doubtful labels, and keeps the parsed numbers.
The 40 s after which a run was stopped include the interpreter's start, and the making of a frame.

## The interfaces

    bench/interfaces.py --sites 500 --cells 400
    bench/interfaces.py --sites 30000 --cells 30000

Seconds from the files to the answer on a node of four threads, for those two sizes. Each is the worst of three runs on the same machine. R's predictions and validation begin with a fit in hand.

| Feature | HTTP | The shell | Python | R |
|---|---|---|---|---|
| log-likelihood (the larger: one run) | 0.05, 1.1 | 0.05, 1.1 | 0.13, 1.1 | 0.18, 1.2 |
| gradient | 0.13, 2.1 | 0.14, 2.3 | 0.18, 2.0 | 0.26, 2.0 |
| fit | 0.32, 4.3 | 0.35, 3.9 | 0.45, 3.7 | 0.48, 3.6 |
| leave-one-out | 0.12, 2.3 | 0.10, 2.5 | 0.18, 2.7 | 0.10, 2.2 |
| map | 0.12, 3.5 | 0.06, 3.8 | 0.17, 3.9 | 0.08, 3.2 |
| 20 draws | 0.23, 8.9 | 0.28, 8.7 | 0.31, 8.3 | 0.20, 8.2 |
| 50 regions | 0.16, 8.7 | 0.21, 8.3 | 0.27, 8.1 | 0.26, 7.6 |
| random effects | 0.04, 1.9 | 0.04, 2.1 | 0.10, 2.1 | 0.17, 2.0 |
| logarithms | 0.06, 1.0 | 0.05, 1.1 | 0.11, 1.2 | 0.18, 1.3 |
| `network` | 0.03, 0.56 | 0.04, 0.63 | 0.09, 0.71 | 0.16, 0.76 |
| two pollutants | 0.04, 2.5 | 0.05, 2.4 | 0.17, 2.4 | 0.18, 2.9 |
| `plan` (the larger: one run) | | 0.01, 0.87 | | |

## Forecasts

    cholla plan data.csv --nodes 64 --variance 1 --range 0.1 --smoothness 0.5 --nugget 0.05

The time is that of a later point of a fit; the first takes two or three times as long. On one busy node with AVX-512 it was [within a factor of 1.5](../../decisions/where-a-gang-waits.md#the-forecast) of the processor time in eleven cases of twelve, and with a gradient in ten. The target is nine of ten.
On the 42 machines above it said 2.6 s for cities, and **two of the four near points took nearly twice that.** Its verdict on memory is the cluster's own.

## The tutorial on real data

The tutorial once used 24,816 cells of NO₂ that Wei, Lemoy and Caruso [publish](https://github.com/geocaruso/NO2) under GPL-3.0, without their repeated sites. That file could not be in the repository, so the tutorial now simulates its data.
For `log(value + shift)` the fit found:

| intercept | variance | range | smoothness | nugget | shift |
|---|---|---|---|---|---|
| 3.61 ± 0.03 | 0.107 ± 0.010 | 89 ± 7 km | 0.626 ± 0.007 | 0 | 7.3 ± 0.6 |

The coefficients of `log_pop` and `log_dist` were 0.016 ± 0.002 and -0.047 ± 0.002. Blocks of 15 km were covered to 94% in all, but to 81% in the south-east and 100% in Poland. `--scale 'local(15)'` took the interval score from 19.6 to about 17.5.

Its example of cheap sensors had the 100,000 sensors and 600 references of `bench/fusion.py --seed 7`, on knots 100 km apart. The fit took about four core-minutes, the map's error was 1.05, and 92% of its 95% intervals held.
