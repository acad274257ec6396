# On separate machines

> Runs of earlier commits on 16 to 1,000 machines; [`results`](results) has the raw figures. The commits f32db99, 62a2222, c188dbd and fad3ac0 were squashed, and are not in the history.

**All figures here are of earlier commits,** from before the [fixes and their costs](bugs-since-04f2766.md).

One-core, 4 GiB virtual machines (AMD EPYC with AVX-512). Their traffic goes through
tunnels that use that one core, at about 75 MB/s, and machines differ by up to a factor of two. The raw figures are in
[`results`](results), with idle time, receive buffers and memory.

    python3 bench/scale.py --server URLS --seed 7 medium:50000:16 medium:50000:64:double cities:800000:64
    python3 bench/analysts.py --server URLS --sites 50000,50000,50000 --seconds 30 --warmup 15

These scripts need only Python's standard library and the program, so they run on any machine that can reach the cluster.

| Script in `bench/` | Measures |
|---|---|
| `scale.py` | single evaluations, cold and warm; with `--profile`, where their time goes |
| `analysts.py` | twelve analysts' evaluations an hour |
| `crowd.py` | twelve whole fits from upload, also while a node is destroyed |
| `maps.py` | a map and leave-one-out, beside an evaluation |
| `forecasts.py` | `cholla plan` against what evaluations then take |
| `referee.py` | second opinions on the answers that those have saved with `--json`, later and on any cluster |
| `datasets.py`, `watch.py` | prepare the data beforehand; wait for the nodes and name the leader |

## At 800,000 sites

These are single runs on seed 91160, of f32db99 on 512 machines and of 62a2222 on fewer. The [raw lines](results/first-user.txt) are kept.
**The first user's load runs on the first user's machines, and nothing was refused. It is less than half as fast as we aim for.**
Every answer passed its own check. On 512 machines, the twelve calm fits and 14 of the analysts' 129 evaluations were computed again on rotated sites, and were within 0.02 of their bounds.
The other log-likelihoods had no second computation, unless one is named below.

### Twelve analysts on 512 machines

| Twelve whole fits, from the upload | Converged | Median | Slowest | Idle | Moved | Most resident |
|---|---|---|---|---|---|---|
| calm | 12 | 89 s | 162 s | 77% | 207 GB | 2.7 GB |
| the leader destroyed at peak | 12 | 91 s | 130 s | 72% | 208 GB | 2.7 GB |

The aim is 90 s for the slowest. The fits are of four mirror images of each of three datasets, and the four maxima agree to 0.002.
A fit takes two to four evaluations, and the first takes 21 to 77 s. Gangs were uneven, from 16 to 196 nodes, since the first fits to arrive took more than their share.
In the calm run the leader fell silent for a few seconds and was replaced. We do not know why.

**Twelve analysts who each drive an optimizer got 3,502 evaluations an hour, where the aim is 8,000.** That is from a window of 62 s on 511 machines, with 46% idle.

| Data | Median | On nodes |
|---|---|---|
| medium | 11 s | 42 |
| cities | 9 s | 42 |
| strong | 106 s | 8 |

An evaluation takes about 230 core-seconds, so 511 cores could give 8,000 an hour only if they never waited.
An analyst who asks for four points at once has them run side by side, on about five nodes each. On strong those took so long that
**one analyst had no answer in the window, and the script gave up on three evaluations.** The slowest answer took 143 s. Five evaluations
needed a second attempt: three for accuracy, and two because the factor outgrew its memory. One node reached 3.6 GB.

Three such analysts got 1,075 an hour on 128 one-core machines, and 1,851 on 16 machines of eight cores.

### One analyst on 42 machines

| Evaluations | First | Four later points | Moved, later | Idle, later | Most resident |
|---|---|---|---|---|---|
| medium | 21 s | 7.1 to 8.9 s | 2.5 to 3.3 GB | 27 to 38% | 0.9 GB |
| cities | 17 s | 6.9 to 8.7 s | 2.5 to 6.7 GB | 33 to 46% | 1.3 GB |
| strong | 35 s | 13 to 19 s | 4.1 to 6.7 GB | 23 to 33% | 1.7 GB |

The aims for a later point are 5 s, 4 GB and 30%. With `--memory 1GiB` and the gradient, medium took 36 and then 23 s, cities 28 and 18 s, and strong was refused.

At c188dbd, `cholla fit cities.csv --json` on a new cluster of 42 took 47 s from the upload, in three evaluations, with at most 1.1 GB resident. Its maximum is that of the fits on 512.

A map of a million points took 33 and 30 s, and 27 s with a machine destroyed. Leaving out each row took 22 and 17 s.
Their means and variances were within a tenth of their bounds of a second computation.

### One machine

A fit of medium on eight cores took 65 s and 7.8 GB at fad3ac0. **With `--memory 8GiB` it did not work:** points near the peak were refused for memory,
and after 290 s the fit ended far from it, as not converged and with a warning that names the memory. The node reached 8.08 GiB, which is over its limit. On 1f16711 that fit converged, with a peak of 8,122 of 8,192 MiB.

### Ten million sites, and a bad link

On 64 machines, with earlier commits, ten million sites on rings gave the exact log-likelihood to 7e-12. The first evaluation took 210 s and lost a node that was
overloaded while it [ordered the sites](../decisions/stored-form.md). A later one took 57 s and moved 26 GB, and a whole fit took 299 s.
Our first try at that fit, with an earlier commit, was refused because one node had too little memory to order the sites.
We have not run 100 million: `cholla plan` refuses them on 511 such machines, and the node that orders them would need 20 GB.

When one of 16 machines was given a slow link, the evaluation under way took 38 s. Later ones [left that machine out](../decisions/balance.md), and took 4.4 to 5.3 s, as before.

The next two sections are from before the far field, at commit b80abcd unless another is named.

## A thousand machines

The 1,000 nodes were one cluster within 31 s of starting. One shared a larger machine with the client. Only the two that we destroyed were
missing at the end. Each row is one run; the window with a loss was 35 s.

| Twelve fits at 50,000 sites | Evaluations an hour | Median | Slowest | Refused |
|---|---|---|---|---|
| calm | 17,235 | 2.2 s | 23 s | 0 |
| the leader destroyed at peak (of 999) | 19,508 | 1.7 s | **66 s** | 0 |

The dense limit is about 9,900 an hour. With one point in flight a fit, the workers are 90% idle, so 512 machines do as well.

**The 66 s misses its target of 56.** The evaluation that lost the leader took 8.8 s, and no evaluation ran for more than 19.1. One client
waited, by all appearances for its 5 s and then its 60 s timeout. We do not know why its second node was silent. That 60 s was the benchmark's own: Cholla's clients
give a node 3 s to connect and 15 s to answer, and now the benchmark does too. That shortens such a wait, and does not explain it.
On 1,000 local processes [the first 5 s was reproduced and shortened, and the 60 s was not](../decisions/failure-detection.md#the-client-that-waited-66-s).
The 23 s came of an evaluation that was started on one node, which [admission no longer does](../decisions/admission.md#the-rest).

We could not have 1,000 machines again. These are of 45aa4ee on 256, with the leader among the clients' nodes and every repeated request recorded; one run each, with
`--sites 50000,50000,50000 --warmup 8 --seconds 27 --seed 21 --verify 0`. One node shared a larger machine with the client, and each machine also held an idle node of another cluster.

| Twelve fits at 50,000 sites | Evaluations an hour | Median | Slowest | Refused | Requests sent again |
|---|---|---|---|---|---|
| calm | 21,908 | 2.0 s | 15.2 s | 0 | 0 |
| the leader destroyed at peak | 19,325 | 2.1 s | 13.1 s | 0 | 4 |
| then its successor | 18,856 | 2.0 s | 13.0 s | 0 | 2 |

No request was kept waiting by a living node after its first try. Above 256 machines this network delays the first packet between two of them, so these runs lack a difficulty that the 1,000 had.

| 150,000 sites across all 1,000 (a fan-out of about 60) | Seconds | Most in copies | Most memory |
|---|---|---|---|
| calm, first and second | 14.7, 10.2 | 62 MB | 0.9 GiB |
| a machine destroyed | 15.1 | 62 MB | 0.7 GiB |

## One evaluation

![Time and bytes against the size of the gang](results/scale.png)

The medium case, on three separate clusters. "Mixed" is the default, which at these sizes is the multiscale method; its figures are the
median of three runs after a first. The plot shows the earliest of the three.

| Seconds | 16 | 64 | 256 | Left to choose, on 16, 64, 256 (gang) |
|---|---|---|---|---|
| 50,000 | 1.4 | 1.2 | 1.6 | 1.4, 1.4 (42), 1.7 (42) |
| 100,000 | 4.0 | 2.7 | 3.1 | 4.3, 2.5, 3.5 (81) |
| 150,000 | 6.3 | 4.1 | 4.5 | 7.2, 4.1, 5.4 (64) |
| 50,000, all double | 72 | 32 | 17 | |
| 100,000, all double | does not fit | 163 (0de1fc1) | 83 (7d0e611) | |
| 150,000, all double | 5.6 GB a node; not run | 437 (0de1fc1) | 206 | |

Mixed and double agree to 1.4e-11 or better.

**Is a larger cluster slower?** The 256 above were 20 to 37% slower than the 64, but they were other machines. So at 45aa4ee one set of 256 machines was both one cluster
and four of 64, which were timed in turn: the four at once, the whole twice, and the four again. Medians of six runs, from `--seed 11 --repeats 4 medium:SITES:auto` twice, without the first of each four:

| Seconds (gang) | Four clusters of 64 | The same machines as one |
|---|---|---|
| 50,000 | 1.47, 1.58, 1.69, 1.92 (42) | 1.54 (42) |
| 100,000 | 3.08, 3.13, 3.16, 3.18 (64) | **3.40** (72) |
| 150,000 | 4.52, 4.89, 5.13, 5.55 (64) | 4.67 (64) |

Clusters of one size differ by up to 30%, and the large one is within their range at two sizes. At 100,000 sites it is 7 to 10% slower, which misses a target: it chose a
wider gang that did not pay. Its six runs took 3.1 to 3.9 s.

## The whole factor

This is the tile Cholesky factorization, `--method cholesky`, with [tiles of low rank](../decisions/low-rank.md), at f32db99. The runs of a2a83ec are first evaluations, on other machines of the same kind.

| Case | Machines | Commit | Seconds, run by run | Moved | Idle | Most resident |
|---|---|---|---|---|---|---|
| cities, 800,000 sites | 256 | f32db99 | 65, 67, 70 | 68 GB | 64 to 70% | 2.9 GB |
| the same, with a machine destroyed after half of that time | 256 | f32db99 | 71 | 69 GB | 70% | 2.7 GB |
| medium, 150,000 sites | 42 | f32db99 | 20, 16 | 7.8 GB | 47 to 51% | 2.1 GB |
| | | a2a83ec | 78 | 87 GB | 69% | 1.3 GB |
| medium in a cube, 150,000 sites | 64 | f32db99 | 35, 52 | 35 GB | 43 to 63% | 2.9 GB |
| | | a2a83ec | 105 | 258 GB | 68% | 1.3 GB |

The four answers at 800,000 sites agree with the multiscale method's to 2e-11, and those at 150,000 with a2a83ec's to 2e-10.
"Most resident" is since a node started, and f32db99's nodes had served other work. The cube's runs overlapped in time with a run at 800,000 sites, and we did not record whether they shared machines.
**At 800,000 sites the machines are idle for more than the half that we aim for.** The work is about 5,500 core-seconds, or 21 s on each machine.

### Mixed precision against all double

![Time, bytes, idle time and receive buffers against the size of the gang](results/gangs.png)

This is the medium case at f32db99, [one run each](results/gangs.csv); a mixed run follows one that warms the gang. We had 510 machines, not 1,000. All answers of one size agree within their bounds.

    python3 bench/gangs.py run --server URLS --seed 91160 --gangs 16 64 256 510 --longest 60 > runs.csv
    python3 bench/gangs.py report runs.csv --plot gangs.png

| Sites | Precision | Machines | Seconds | Idle | Moved, GB | in double | in single | in half | in notes | Peak receive, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 | mixed | 16 | 9.7 | 59% | 1.3 | 0.5 | 0.4 | 0.4 | 0.0 | 64 |
| 50,000 | mixed | 64 | 7.5 | 81% | 2.6 | 1.1 | 0.7 | 0.8 | 0.0 | 57 |
| 50,000 | mixed | 256 | 8.8 | 96% | 4.7 | 2.0 | 1.2 | 1.4 | 0.0 | 37 |
| 50,000 | mixed | 510 | 14.3 | 99% | 5.9 | 2.7 | 1.5 | 1.7 | 0.1 | 29 |
| 50,000 | double | 16 | not run (about 74) |  |  |  |  |  |  |  |
| 50,000 | double | 64 | 81.8 | 51% | 136.0 | 135.9 | 0.0 | 0.0 | 0.1 | 436 |
| 50,000 | double | 256 | 42.1 | 72% | 279.5 | 279.4 | 0.0 | 0.0 | 0.1 | 436 |
| 50,000 | double | 510 | 46.9 | 86% | 387.1 | 387.0 | 0.0 | 0.0 | 0.1 | 436 |
| 150,000 | mixed | 16 | 47.4 | 62% | 4.3 | 1.5 | 1.2 | 1.5 | 0.0 | 192 |
| 150,000 | mixed | 64 | 22.4 | 69% | 8.8 | 3.3 | 2.4 | 3.0 | 0.1 | 132 |
| 150,000 | mixed | 256 | 18.0 | 87% | 16.3 | 6.4 | 4.4 | 5.3 | 0.1 | 94 |
| 150,000 | mixed | 510 | 22.3 | 94% | 20.7 | 8.5 | 5.4 | 6.6 | 0.1 | 82 |
| 150,000 | double | 16 | does not fit |  |  |  |  |  |  |  |
| 150,000 | double | 64 | not run (about 425) |  |  |  |  |  |  |  |
| 150,000 | double | 256 | not run (about 185) |  |  |  |  |  |  |  |
| 150,000 | double | 510 | not run (about 130) |  |  |  |  |  |  |  |

Mixed precision is 3 to 11 times as fast as all double, and moves 50 to 70 times fewer bytes. Much of that comes of tiles that are left out or have low rank.
**It gains little or nothing beyond 64 machines at these sizes,** since there are only 60 to 630 core-seconds of work to share.
The 47 s on 16 machines is more than twice the forecast, and all double took over twice as long as [at b80abcd](#one-evaluation), on other machines. We have not found out why.

## How good `cholla plan` is

    cholla plan data.csv --nodes 64 --variance 1 --range 0.1 --smoothness 0.5 --nugget 0.05

Given a point, it tries a few of its regressions. Its time is that of a later point of a fit; the first takes longer. [On one machine](scale.md#the-forecast-a-fourth-time) it is within 30% on eight of ten times and nine of ten figures for memory.

**On separate machines its time is too low.** On ten new runs of 19,000 to 400,000 sites and 2 to 16 machines, it was 0.29 to 0.77 of the time measured, and within 30% only once.
Its memory was within 30% all ten times. See the [raw lines](results/first-user.txt).
For a whole factor in mixed precision its memory was [once 134% too high](audits.md#what-it-found).

## The checker

At earlier commits, the checker's load ran against separate one-core machines while these happened in turn: power loss on one machine, a partition
both ways, a partition each way, a pause, power loss on all, and two machines destroyed, one of which came back empty.

| Commit | Machines | Also | Exchanges | Saved | Survived a loss | Rules kept |
|---|---|---|---|---|---|---|
| be0c3b8 | 16 | | 53,809 | 22,580 | 17 | 16 of 16 |
| ef4fe11 | 32 | clocks set hours ahead and back; an old disk | 95,000 | 25,310 | 17 | 16 of 16 |
| 02eb31a | 32 | an old disk; an empty one on a third machine, and neither destroyed one back | 65,763 | 18,833 | 33 | 18 of 18 |
| 03bdda3 | 32 | the same, with another seed | 77,691 | 22,451 | 31 | 18 of 18 |
| b80abcd | 32 | the same, with another seed | 57,383 | 15,801 | 25 | 18 of 18 |
| 45aa4ee | 32 | the same, with another seed | 54,542 | 14,806 | 34 | 18 of 18 |

The last had twelve analysts for 320 s (seed 50127). The auditor judged its record, and held its 11 logged faults against the 17 steps that
were timed on the machines: they agree. Five evaluations ended as `nodes_lost`, and the log of no surviving machine shows a panic.

An earlier run on 16 was spoilt, and its record lost: the replaced machine came back with a newer program, and its gangs hung. Nodes of
different versions now refuse each other. [The audit](audit-of-740725f4.md) has the last runs on one machine, and what no test covers.
