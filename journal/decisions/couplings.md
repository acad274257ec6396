# Couplings

> The probes' far field as matrices on Chebyshev moments, mostly in single; why no design halves it.

[Couplings have since been trimmed, and reach down to 1e-9](far-field-turns.md).

**Problem.** On a gang the far field was a third of a later point, and half of one on the sphere. The aim was to halve it. **That is missed.**
On a gang its tasks now take 1.1 to 1.2 times less, which is about 4% of a point. On a lone node with 30 probes no gain could be measured.

These are the core-seconds of its tasks with AVX2, for 100,000 sites on five modelled nodes (`POINTS=2 gang`). The two programs ran once, side by side on one core. A frame's orders were then raised by a third of a degree.
[Three runs of an earlier version](../runs/results/couplings.txt) gained 1.1 to 1.3 times.

| Before, after | First point | Second point | The first's bound |
|---|---|---|---|
| `medium` | 3.7, 3.2 | 2.6, 2.4 | 1.2e-9, 0.7e-9 |
| `cities` | 3.8, 3.4 | 3.0, 2.6 | 1.0e-9, 0.7e-9 |
| `strong` | 8.0, 6.5 | 3.6, 2.5, probably with fewer probes | 1.4e-9, 1.0e-9 |
| the sphere | 7.6, 6.8 | 7.5, 6.7 | 1.1e-9, 0.9e-9 |

## Where the time went

These are µs a site at 49cfcac6, from timers inside the tasks, for 65,536 consecutive sites of a dataset of 800,000 on four nodes, at the tolerances of a real later point.
The machine was crowded, and the same work varied twofold. So later figures are scaled to a fixed pace of the near products: 27 multiply-adds a nanosecond, or 14 with AVX2.

| | Near entries and products | Convolutions | Tables and plans | Moments, shifts and values | Copies and packing | All |
|---|---|---|---|---|---|---|
| rough, `medium` | 3.5 | 2.6 | 1.2 | 2.0 | 1.3 | 10.5 |
| rough, `strong` with AVX2 | 5.6 | 4.0 | 1.1 | 3.4 | 1.3 | 15.4 |
| rough, the sphere | 3.7 | 2.5 | 3.3 | 1.7 | 1.2 | 12.4 |
| fine, `medium` | 1.7 | 0.5 | 1.3 | 0.6 | 0.3 | 4.4 |
| fine, the sphere | 9.2 | | 0.3 | 1.2 | 0.3 | 11.1 |

The innermost loop was 55% of a convolution, so tuning it could gain about 4% of the rough operator. Near and far work trade evenly, so making either half as dear gains only 1.4 times on the two.

## The design

A table in powers cannot be single: between near boxes Taylor's series diverges, and the mixed coefficients stay at about 1e-3. Against Chebyshev polynomials in both boxes the entries fall by 3 to 5 times a degree.
So each variable's polynomials are split into those of the two boxes, and the table becomes a sparse matrix of 4 by 4 quads (Lemma 39). Nine in ten of them are single.

| Step, on `medium` with 32 vectors | AVX-512 | AVX2 |
|---|---|---|
| convolutions, in two runs | 9.8 to 10.5 | 14.9 to 16.0 |
| couplings, with the same plan and tolerance, on half as many sites | 10.2 | 15.3 |
| and a tolerance 4.5 times looser, which was later dropped | 9.7 | 14.1 |
| and a separation of 0.44 for 0.6, with large clusters from 600 sites | 9.5 | 13.1 |
| and high degrees in single at the sites | 8.9 | 12.3 |

- **A product takes half the time, and making the matrix takes that back.** A convolution took 17 to 20 µs, and a coupling takes 10. But it takes 25 to make, where a table took 8, and two regions on a node do not share it. So it gains most with many vectors and on a gang.
- **Its true error is 3 to 20 times smaller under the same bound,** since the bound adds up the sizes of many more terms. The witness sees the true error, so its term falls, and the probes have that room.
- **Boxes may be nearer.** That takes a third off the near products and 40% off the pairs. Exports have up to a fifth fewer bytes, and need no prediction.
- At a tolerance of 1e-9 so many quads are double that couplings gain nothing, and at 1e-11 they lose up to a tenth. The convolution stays below 5e-9, and for layers, derivatives and few vectors.

**How much may be single.** *Wrong guess:* that rounding by 6e-5 tolerances was harmless, as it is for the vectors at the sites. The check charges it to the data's passes, and `U` does not damp what is rough. These are that term, in tolerances, at 20,000 sites:

| | `medium` | A smooth field on the sphere |
|---|---|---|
| convolutions | 0.021 | 0.002 |
| singles take 8% of a coupling's tolerance; a moment's step doubles once more for each degree; single at the sites from degree 7 | 0.139 | 0.242 |
| 0.5% | 0.126 | 0.055 |
| and nothing single at the sites | 0.029 | 0.056 |
| and 0.6 doublings for each degree | 0.009 | 0.021 |
| 0.5%, two more bits, 0.8 doublings, and single from degree 10 | 0.009 | 0.019 |
| 0.05%, two more bits, 0.6 doublings, nothing single at the sites | 0.002 | 0.004 |

Singles now take 0.8%, which falls to 0.2% at 800,000 sites. A step doubles 0.7 times for each degree, and the degrees from about 11 on are single at the sites. The first table was measured before that.
At 200,000 sites the term was then 0.007 to 0.03 on the main job's four datasets, with the looser tolerance.

## Smaller changes

| Change | By itself |
|---|---|
| Few vectors without tables take nodes from a gap of 1.0 half sides, for 1.3, and large clusters from 600 sites | The sphere's fine operator: 8% fewer entries and a third fewer blocks, or a tenth of its time by those counts |
| A cosine transform adds and subtracts mirrored values first | Half of its products, which were 0.4 µs in the fine operator and 0.6 in the sphere's rough one. It was not timed by itself. |
| A shift reads and adds in place | 0.1 µs, which is within the noise |
| A package lists each cluster's first row | Adding up the rows before it had taken 0.9 µs on the sphere |

**Not solved.** A frame's orders are a forecast, and what they lack is charged. On clustered stations with a nugget of 1e-5, the rough operator's term was within 1.4 times its old size at four points of five, and 0.19 for 0.08 at the other.
The orders were raised after that, and it was not measured again.

## What failed

| Idea | Why |
|---|---|
| A witness's forecast a fifth as large (in "Multiply the probes by couplings, mostly in single") | It loosened the tolerance by 1.4 to 2.6 times, which is worth about 3% of the rough operator. Where the witness had not used its share, the far field took room from the probes. On smooth roads its terms doubled. |
| The first rule for a frame's orders, which rounded down (the same commit) | Across a thin frame one degree is worth a thousand times. On stations the rough operator's term rose from 0.07 to between 0.2 and 0.7, and a point needed a second pass. With the row above, roads took 17% longer and stations 29%. Only fresh layouts showed it. |
| Moments from the sites only up to 128, 192 or 256 sites | The further shifts take what is saved. |
| Splitting the polynomials in vectors | That step fell only from 0.55 to 0.5 µs. Most of it is the scattering of its results. It stayed, as it is no longer. |
| No caution for large clusters; a separation of 0.33; nearer unions | Fewer pairs, but all clusters inherit the higher orders. None gained. |
| A tolerance 100 times looser, as a ceiling for any sharper bound | 12.3 to 10.4 µs. Most of the time goes by the pair and by the row. |

## Not built

The figures are estimates.

- *Equal boxes.* Shared matrices and merged moments would take about 6.5 µs for 12.3 on a gang, and 2.2 for the fine operator's 6. That is the only design that halves it. But a cell that straddles two spans must be one source, which needs another task graph. If each span keeps its own part of a cell, there are 1.6 to 2.4 times as many pairs, and nothing is gained.
- *Handing a coupling to the other region of a node.* It has 70 kB. That would save 0.45 µs on a lone node and 0.1 in a gang of the main job, for up to one more copy of the vectors.
- *The sphere's fine blocks through the difference of the longitudes.* A block would take 24 µs for 48, or 35 for 53 with AVX2. Its entries would be charged three times the rounding, and Lemma 24 could not sample them.
- *The near entries made once for both operators.* They are each other's witness.
- *Plans kept between points.* They take 0.5 µs, and depend on the tolerance.
