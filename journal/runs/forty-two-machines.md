# The main job's paths on 42 and 128 machines, against 2bd36ceb

> At 1b888392 a later point waits 8 to 45% less on four paths, but one other path waits 31% more. A whole fit is hardly quicker. 84 nodes beat 42, and 128 add nothing.

**The questions.** Over loopback a parcel is nearly free, and local nodes share their cores, so one machine cannot answer these:

1. How much shorter is one analyst's wait, for each dataset?
2. Does it pay to begin a product before the unions above it are done? In the model, whose links never stall, it does not.
3. How long does a whole fit take?
4. On 128 machines: what do three analysts wait when a rack with the leader is cut off, and are 84 or 128 nodes quicker than 42?

Every machine has one core with AVX-512, and the datasets have 800,000 sites (seed 550127). Traffic goes through tunnels on the nodes' own cores, and machines may differ by a factor of two.
The three sets of machines below are not the same, so compare only within a section. The newer programs are `quick` builds. Each path was run once, and only its beginning.

## Early products, on 42 machines

Three programs took turns at each of 20 points of one Nelder-Mead path of `cities`. Their answers differed by at most 1.3e-10.

| Program | First point, s | Later: mean wait, s | Tasks, core-s |
|---|---|---|---|
| 2bd36ceb | 15.4 | 5.57 | 86.3 |
| f466b1b6: fewer parcels, the first kernels, steady gangs | 13.2 | 5.62 | 80.9 |
| that with early products (9fc49702) | 15.8 | 5.18 | 82.1 |

99dd6466 removed early products again. The median difference of the pairs was 0.2 s, with pairs from -2.8 to +1.1 s. Most products also read a union's moments, and the model showed no gain.

**An untried lead.** In the traces of anchors, the last nodes to end the regressions are hosts of level 3 that have lent all their finest patches, and still have their own of level 1.
By reading, a member's measured rate counts borrowed tasks as its own and lent ones not at all, so shares cannot correct that.

## One analyst on 42 machines

2bd36ceb and 1b888392 ran on the same machines (AMD EPYC, model 17), and took turns at each point. A cell has the old program's figure, then the new one's. No evaluation failed.

| | `cities` | `medium` | `strong` | the sphere |
|---|---|---|---|---|
| points | 13 | 13 | 10 | 10 |
| the first point, s | 16.6, 12.6 | **12.5, 13.8** | 19.3, 14.0 | 19.1, 14.1 |
| later points: mean wait, s | 4.97, 4.29 | 6.23, 5.72 | 11.46, 6.28 | 7.69, 6.62 |
| tasks, core-s | 83.5, 77.3 | 119.7, 120.2 | 213.4, 132.1 | 142.2, 128.1 |
| their share of the gang's time, % | 41, 43 | 47, 51 | 44, 51 | 44, 47 |
| threads for traffic, core-s | 13.9, 7.8 | 15.5, 9.0 | 24.0, 8.9 | 20.8, 10.3 |
| GB moved | 1.27, 0.98 | 2.05, 1.42 | 2.55, 1.42 | 2.88, 1.62 |
| the gap between points, ms | 97, 40 | 132, 65 | 92, 52 | 71, 44 |
| parcels a point, with the first (the old program has no count) | 11,900 | 12,500 | 11,600 | 13,200 |
| a node's peak memory so far, MB | 871, 798 | 1,015, 990 | 1,997, 1,086 | 1,998, 1,288 |
| the worst disagreement | 1.4e-10 | 9.5e-11 | 4.8e-10 | 3.5e-10 |

The aims were half the wait, a share of 65%, 0.4 GB, 5,000 parcels and a gap of 50 ms. Only the gap is met, on two of the four. These are all the later waits, in seconds:

    cities  old  5.0 5.5  5.2 4.5  4.5 4.0  7.4  4.6  3.9 3.5 4.2 7.3
            new  5.3 3.7  4.2 4.1  4.1 3.4  6.3  3.9  3.5 3.3 3.5 6.3
    medium  old  6.6 4.9  7.1 6.8  8.9 3.8  7.3  6.2  5.8 6.0 5.2 6.1
            new  4.6 3.7  5.9 4.6  4.2 3.5 15.6  5.2  4.1 4.2 4.8 8.3
    strong  old  6.7 5.1 11.6 7.3 17.3 6.1 10.0 10.7 28.5
            new  4.5 3.8  8.2 5.5  5.4 7.6  8.9  7.6  5.0
    sphere  old  7.5 7.6  9.4 7.8  5.2 5.3  9.2  8.1  9.1
            new  7.3 6.4  7.3 7.1  5.0 5.4  7.6  6.8  6.7

The point of 15.6 s took a second attempt, because the first could only prove 5.9e-9. The last point of `medium` is an anchor in both programs, and its tasks grew from 140 to 193 core-seconds.

**Whole fits** of `cities` by `cholla fit`, with reading and sending a file that the cluster already had, took in turn 31.2 s (old), 30.9 (new), 24.8 (old) and 23.3 (new). The aim was 12. Each took two evaluations.
The programs' maxima agree to 1e-12. Their standard errors differ by up to 2%: 0.003724 against 0.003648 for the range. Each program repeats its own, and the cause was not traced.

## Three analysts on 128 machines, and a lost rack

`bench/analysts.py --analysts 3 --cases cities --sites 800000 --seconds 150` ran once for 1b888392, and then once for 2bd36ceb (AMD EPYC, model 2).
One zone of eight nodes, with the leader, was cut off for the rest of the run. It had none of the nodes that the clients spoke to.

| | 2bd36ceb | 1b888392 |
|---|---|---|
| the three first points, s | 13.7, 11.6, 13.1 | 11.0, 9.6, 13.2 |
| their widths | 43, 42, 43 | 43, 43, 42 |
| evaluations an hour | 2,106 | 2,392 |
| the median wait, s | 4.00 | 3.18 |
| the cut came at, s | 82 | 74 |
| the points that it met, s | 10.0, 9.8, 12.6 | 10.0, 12.2, **15.7** |
| each fit's next point, s | 8.8, 10.2, 6.7 | 4.6, 5.8, 7.7 |
| answers in the minute before, and after | 41, 31 | 46, 37 |

No later wait was longer than the worst that met the cut. Nothing failed or was refused. The 85 points that both programs reached agree to 7.3e-10, or 0.08 of their bounds.
After the cut the new gangs settled at 41, 40 and 38 nodes, while the old ones kept moving between 35 and 40. The old program did far better here than on 499 machines, where its worst wait was 40 s and its rate fell to 40%.

**The gain is all one analyst's.** These are sums over the later points that both programs reached. They include the cut, which met other points in each run.

| Analyst | Points | Waits, s | Tasks, core-s |
|---|---|---|---|
| 0 | 31 | 144, 96 | 1,947, 1,611 |
| 1 | 26 | 143, 145 | 1,941, 2,117 |
| 2 | 25 | **112, 147** | 1,635, 1,966 |

The last two paths pass through a smoothness of 0.55 to 0.63. Three anchors there, two of them before the cut, took 148 to 168 core-seconds against 88 to 102, and 9.7 to 12.8 s against 5.1 to 5.6.
Two of them were followed by a point of over 100 core-seconds against 52 and 57. Points that use those predictors count up to twice the flops, so slower machines are not the whole cause.
The new program does make fewer anchors. Its lasting weights (20fe59a3) are the suspect, but were not tried by themselves.

## Widths

1b888392 was alone on the 128 machines, with `bench/scale.py --repeats 4 --move 0.02` on `cities`. Each width had three turns, and the first point of a turn, which moves the data, is left out.
Twelve of the 36 answers, four for each width, were evaluated again on rotated sites, and were within 0.02 of the bounds.

| Nodes | Median, s | Mean | Tasks, core-s | GB | Every wait |
|---|---|---|---|---|---|
| 42 | 2.68 | 2.81 | 46 | 0.77 | 4.07 2.77 2.78 2.41 2.57 2.55 2.65 2.84 2.68 |
| 84 | 1.87 | 2.14 | 50 | 1.10 | 3.15 1.84 1.87 2.01 1.80 2.75 2.15 1.84 1.82 |
| 128 | 1.91 | 2.25 | 54 | 1.35 | 2.44 1.69 2.18 1.91 1.84 3.49 1.75 1.64 3.27 |

128 nodes take 0.71 of the time of 42 at the median, and 0.80 in the mean. The aim was 0.6. The first point after a change of width took 2.9 to 5.5 s.

## What was done about it

The lasting weights, the former anchor and the halved probes were then [taken out](../decisions/lasting-weights.md). So these figures are not those of the program that followed, above all for `strong`.
