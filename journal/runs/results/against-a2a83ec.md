# Against a2a83ec

16 one-thread nodes on a 32-core AMD EPYC virtual machine that ran nothing else. The commits took turns, each seed once on each, both driven by the newer commit's script.
The range counts unfinished work as nothing, and as if it ended when the run did; the figure before it, and the geometric mean, count half of that.
Attempts and bytes are those of saved evaluations only. Second opinions are the other commit's answers at the same point, or the newer commit's on rotated sites.

## Evaluations: f32db99 against a2a83ec

    python3 bench/institute.py --data FOLDER --seed SEED --seconds 90 --drain 30 --check-seconds 70 --binary PROGRAM --referee NEWER

The totals are 10.4, 2.9 and 1.7 times, but one analyst, on the layout `stations`, makes most of the first two (26,468 and 5,566 an hour).
The other eleven gained 1.47, 1.01 and 1.52 times. The geometric mean of all twelve gained 2.25, 1.97 and 2.21 times, and of the eleven 1.6, 1.2 and 1.8.
Four analysts of seed 91102 got fewer: three on a slab went from 244, 285 and 267 an hour to 112, 260 and 170, and one on swaths from 703 to 431.
The count of second opinions includes answers that ended before the window opened.

| Seed | Commit | An hour (range) | Geometric mean of analysts | Answered | Unfinished | Refused or not converged | Wrong | With a second opinion | Largest gap, of the bounds | Evaluations by attempts | Idle | Moved, GB | Peak of a node, GB | Median, s | Slowest, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 91101 | a2a83ec | 2,920 (2,906 to 2,933) | 176 | 85 | 1 | 0 | 0 | 85 of 85 | 0.028 | 1: 79, 2: 6 | 5% | 7.9 | 3.69 | 10.9 | over 132 |
| 91101 | f32db99 | 30,297 (30,297 to 30,297) | 397 | 769 | 0 | 0 | 0 | 843 of 843 | 0.1 | 1: 768, 2: 1 | 8% | 14.2 | 2.73 | 0.1 | 56 |
| 91102 | a2a83ec | 2,880 (2,852 to 2,907) | 154 | 81 | 2 | 0 | 0 | 41 of 83 | 0.031 | 1: 80, 2: 1 | 3% | 4.6 | 3.06 | 12.9 | over 132 |
| 91102 | f32db99 | 8,456 (8,456 to 8,456) | 303 | 225 | 0 | 0 | 0 | 239 of 239 | 0.057 | 1: 220, 2: 5 | 4% | 5.6 | 2.64 | 0.6 | 64 |
| 91103 | a2a83ec | 2,057 (1,977 to 2,137) | 61 | 54 | 7 | 0 | 0 | 57 of 57 | 0.017 | 1: 54 | 11% | 4.9 | 3.81 | 8.3 | over 132 |
| 91103 | f32db99 | 3,447 (3,406 to 3,487) | 136 | 93 | 3 | 0 | 0 | 95 of 95 | 0.042 | 1: 84, 2: 9 | 4% | 4.4 | 2.20 | 8.5 | over 132 |

Analysts with no answer in the whole run:

| Seed | Commit | Analysts | Case | Layout | Sites | Smoothness | Nugget, over the variance |
|---|---|---|---|---|---|---|---|
| 91101 | a2a83ec | 1 | drawn-91101-7 | slab | 106,174 | 2.21 | 0.0004 |
| 91102 | a2a83ec | 1 | drawn-91102-5 | stations, standardized | 129,876 | 1.32 | 0.0006 |
| 91102 | a2a83ec | 1 | drawn-91102-2 | roads, standardized | 122,768 | 0.93 | 0.0004 |
| 91103 | a2a83ec | 3 | drawn-91103-7 | slab, standardized | 138,834 | 2.50 | 0.006 |
| 91103 | a2a83ec | 1 | drawn-91103-5 | stations | 79,069 | 2.50 | 0.0002 |
| 91103 | a2a83ec | 1 | drawn-91103-6 | sphere | 125,413 | 0.97 | 0.003 |
| 91103 | f32db99 | 3 | drawn-91103-7 | slab, standardized | 138,834 | 2.50 | 0.006 |

## Whole fits: f32db99 against a2a83ec

    python3 bench/institute.py --fits --data FOLDER --seed SEED --seconds 120 --drain 30 --check-seconds 30 --binary PROGRAM --referee NEWER

The totals are 2.01, 1.58 and 2.28 times. Without the analyst on `stations` they are 1.85, 1.24 and 1.42. The geometric mean of all twelve gained 1.87, 1.40 and 1.53 times.
Nine of the 36 analysts had no fit in 162 s, against 13 before.

| Seed | Commit | An hour (range) | Geometric mean of analysts | Answered | Unfinished | Refused or not converged | Wrong | With a second opinion | Largest gap, of the bounds | Evaluations by attempts | Idle | Moved, GB | Peak of a node, GB | Median, s | Slowest, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 91104 | a2a83ec | 489 (436 to 541) | 30 | 18 | 6 | 0 | 0 | 18 of 18 | 0.028 | 1: 56 | 15% | 7.3 | 4.32 | 60.5 | over 163 |
| 91104 | f32db99 | 983 (945 to 1,021) | 56 | 38 | 5 | 0 | 0 | 34 of 38 | 0.032 | 1: 93 | 25% | 4.2 | 2.28 | 34.1 | over 163 |
| 91105 | a2a83ec | 685 (650 to 721) | 41 | 25 | 4 | 0 | 0 | 25 of 25 | 0.016 | 1: 52, 2: 3 | 19% | 6.3 | 4.26 | 54.2 | over 163 |
| 91105 | f32db99 | 1,079 (1,048 to 1,111) | 57 | 40 | 5 | 0 | 0 | 41 of 41 | 0.031 | 1: 95 | 30% | 4.2 | 1.91 | 33.1 | over 162 |
| 91106 | a2a83ec | 370 (276 to 464) | 22 | 11 | 9 | 0 | 0 | 12 of 12 | 0.026 | 1: 21, 2: 1 | 8% | 1.3 | 6.61 | 72.2 | over 163 |
| 91106 | f32db99 | 844 (748 to 941) | 33 | 28 | 11 | 0 | 0 | 27 of 28 | 0.062 | 1: 56 | 33% | 2.1 | 3.93 | 19.7 | over 163 |

Analysts with no answer in the whole run:

| Seed | Commit | Analysts | Case | Layout | Sites | Smoothness | Nugget, over the variance |
|---|---|---|---|---|---|---|---|
| 91104 | a2a83ec | 2 | drawn-91104-1 | cities | 148,606 | 2.04 | 0.2 |
| 91104 | a2a83ec | 1 | drawn-91104-7 | slab | 138,363 | 0.37 | 0.02 |
| 91104 | a2a83ec | 1 | drawn-91104-6 | sphere, standardized | 101,522 | 2.08 | 0.1 |
| 91104 | f32db99 | 1 | drawn-91104-7 | slab | 138,363 | 0.37 | 0.02 |
| 91104 | f32db99 | 1 | drawn-91104-6 | sphere, standardized | 101,522 | 2.08 | 0.1 |
| 91105 | a2a83ec | 1 | drawn-91105-7 | slab | 80,800 | 2.00 | 0.003 |
| 91105 | a2a83ec | 1 | co2_airs | real | 145,396 | 0.49 | 2 |
| 91105 | f32db99 | 1 | drawn-91105-7 | slab | 80,800 | 2.00 | 0.003 |
| 91105 | f32db99 | 1 | co2_airs | real | 145,396 | 0.49 | 2 |
| 91106 | a2a83ec | 3 | drawn-91106-6 | sphere | 93,620 | 1.64 | 0.01 |
| 91106 | a2a83ec | 1 | drawn-91106-4 | raster, standardized | 102,172 | 1.50 | 0.0005 |
| 91106 | a2a83ec | 1 | drawn-91106-7 | slab, standardized | 81,885 | 0.85 | 0.1 |
| 91106 | a2a83ec | 1 | co2_airs | real | 141,475 | 0.49 | 2 |
| 91106 | a2a83ec | 1 | drawn-91106-2 | roads | 137,749 | 1.69 | 0.1 |
| 91106 | f32db99 | 2 | drawn-91106-6 | sphere | 93,620 | 1.64 | 0.01 |
| 91106 | f32db99 | 1 | drawn-91106-7 | slab, standardized | 81,885 | 0.85 | 0.1 |
| 91106 | f32db99 | 1 | co2_airs | real | 141,475 | 0.49 | 2 |
| 91106 | f32db99 | 1 | drawn-91106-2 | roads | 137,749 | 1.69 | 0.1 |

## Evaluations: 4ad2b9e against a2a83ec

Commit 4ad2b9e against a2a83ec, taking turns, on 16 one-thread nodes of a 32-core AMD EPYC virtual machine that ran nothing else.
None of these seeds was used in tuning. Each ran once on each commit, so the noise between runs was not measured.

    python3 bench/institute.py --data FOLDER --seed SEED --seconds 90 --drain 30 --check-seconds 30

| Seed | Commit | Evaluations an hour | Geometric mean of analysts | Answered, unfinished | Second attempts | With a second opinion | Idle | Moved, GB | Peak of a node, GB |
|---|---|---|---|---|---|---|---|---|---|
| 90101 | a2a83ec | 2,439 | 139 | 70, 1 | 5 | 12 of 71 | 4% | 5.2 | 3.2 |
| | 4ad2b9e | 2,562 | 162 | 75, 1 | 0 | 21 of 76 | 4% | 3.4 | 2.7 |
| 90102 | a2a83ec | 1,566 | 63 | 44, 5 | 2 | 23 of 44 | 8% | 4.3 | 3.5 |
| | 4ad2b9e | 1,745 | 76 | 51, 3 | 1 | 21 of 51 | 9% | 2.1 | 3.8 |
| 90103 | a2a83ec | 1,914 | 87 | 55, 4 | 0 | 30 of 56 | 17% | 0.3 | 3.8 |
| | 4ad2b9e | 3,107 | 138 | 85, 3 | 0 | 28 of 87 | 4% | 3.1 | 2.8 |

**That is 1.05, 1.11 and 1.62 times, where the aim was 2.** The first two may be noise. None was refused, and no answer was further from its second opinion than
0.06 of their bounds. Fewer than half had one.

**The slow tail is not cured.** Seven of the 36 analysts had no answer in the whole run of 132 s, against nine before. They had five datasets:

| Layout | Sites | Smoothness | Nugget, over the variance |
|---|---|---|---|
| roads | 138,003 | 2.34 | 0.005 |
| cities | 111,230 | 1.5 | 0.0001 |
| sphere | 94,745 | 1.5 | 0.0006 |
| slab | 79,744 | 2.5 | 0.0006 |
| slab, for three analysts | 109,296 | 0.72 | 0 |

All have a small nugget or none, and four are smooth. We then ran the first point of each once more, at b3597c6, on one node of six threads:

| Dataset | What happened |
|---|---|
| roads | Three attempts missed within 23 s, and it went to the whole factor. That started again at 94 s and was still running at 150 s. Its notice promised about 17 s. |
| cities | Two attempts missed within 12 s, and it went to all double, with a notice of 12 minutes. |
| sphere | The first attempt missed by a factor of 3 after 5 s. The second took 104 s, and kept fewer than half of the threads busy. |
| slab of 79,744 | It passed at once, in 82 core-seconds, which is several times the usual. It may only have had too few nodes. |
| slab of 109,296 | The first attempt missed by a hair after 39 s, and the second passed. Together they took 475 core-seconds. |

So the two worst still come of giving way to the whole factor, and two more of a miss that starts again.
