# A miss keeps its factor

> A margin that narrows with more probes, and a second pass in place of a second attempt.

**Problem.** In the benchmark of twelve analysts, 59% of the processor time went to evaluations whose answer was already right, but whose bound could not show it.
The probes' term missed, and the remedy was to start again with tighter regressions, or to take the whole factor. The cases were rough fields on swaths, on roads and in layers.

All times here are core-seconds on a shared and very busy machine, and are good to perhaps 30%. A *miss* is the bound over the tolerance.

## A margin that narrows with more probes

The estimate of `|F|^2` was bounded by a margin for `|F^2|`, times one for the mean, or times one for the least probe. Each factor was for its own worst case, and the last does not shrink as probes are added.

| Error over `|F^2|`, about | 62 probes | 126 | 254 |
|---|---|---|---|
| the least probe, as before | 9.6 | 5.8 | |
| Laurent and Massart's bound on the mean, times Lemma 3 | 13 | 4.4 | 1.9 |
| **Lemma 4a: both from the same random numbers** | **5.84** | **2.32** | **1.2** |
| the least possible, for a matrix of rank one | 3.9 | 1.8 | 1.0 |

Two more gains were worked out and not built. Moving the estimate to the middle of its lopsided interval would give about 1.3, but every answer would then be off on purpose. Bounding the largest
eigenvalue from the probes would give about 1.5, but only where the error is spread out, which is where nothing misses.

*Wrong guess:* that this term was all. With 254 probes the largest term on four hard cases was mostly `m |z|^2`, which the quadratic form leaves out: 0.64 to 3.3 tolerances. But the check already has the
products `z'Fg`, and they measure `|Fz|`, which is about a fifth of `m |z|`. That costs nothing (Lemma 16). After both changes, three rough fields on swaths of 120,000 to 140,000 sites passed at once with 126 probes.

**62 probes stay the default.** On eleven drawn cases of 80,000 sites, the geometric mean was 9.7 s with 62 probes and 10.9 s with 126. Where nothing had missed, the new margins saved nothing that could be
measured: the regressions' time grows only with about the fourth root of their accuracy. Sites in a layer started with 126, for the sake of the second pass, until they got [their own basis](layers.md).

## The second pass

A check that misses now takes its images through the same task classes again, with fresh probes (Lemma 8a). Those tiles are in every graph, and end at once unless the first total asks for them.
So no regression is repeated, a lost node is survived as before, and the answer has the same bits on any gang.

| Case | Effective rank of `F^2` | Miss, first pass | After the second | Seconds | Before |
|---|---|---|---|---|---|
| roads, 80,000 sites, smoothness 0.56 | 4 | 97 | 0.30 | 23 | 54: three attempts, the whole factor |
| raster, 80,000, smoothness 0.36, no nugget | about 180 | 1.28 | 0.25 | 19 | 22: two attempts |
| layer, 50,000, smoothness 0.5 | about 80 | 3.7 | 0.58 | 78 | 147: three attempts, the whole factor |
| layer, 60,000, smoothness 0.56, no nugget | 117 | 2.6 | 0.66 | 97 | stopped after 282 |
| layer, 80,000, smoothness 0.65, 254 fresh probes | 55 | 26 | 1.39 | 156, and no answer | not run |
| cube, 40,000, 254 probes in each pass | about 1,600 after | 5.7 | 1.36 | no answer | the whole factor at once |

| Other ways | Why not |
|---|---|
| Only more probes | Tripling them gains 2.6, where deflating 62 images gained 2.1 to 3.9 on layers, and far more on roads. |
| Deflating in one pass, by a Nyström approximation as a control variate | Its cross terms leave the square root of the gain. Not built. |
| Deflating known directions, such as the coarse variables | There are 1,200 of them. Not built. |
| 254 fresh probes in every second pass | In space a vector costs about 2 µs a site. The layer of 60,000 sites took 117 s for a miss of 0.49. |

*Wrong guess:* that a second pass would be much cheaper than a second attempt. It has three times the vectors, so for a narrow miss on a plane it saves little. Its worth is that it passes where tighter regressions cannot.

*My mistake:* the second pass first replaced the whole error of the first, and with it the test of the computed trace against the probes. A reviewer found that a wrong trace in few directions
would then have passed. The test now stays, and the second pass repeats it more sharply.

## The policy

- Regressions on a surface or in a layer may leave up to 64 budgets before the method gives up, where they could leave 4. I first allowed that in a solid cloud too, and the cube above wasted three attempts.
- If `|F|^2` is over four budgets, a smaller budget will not help. The retry then keeps the budget and takes 254 probes, if that is likely to pass.
- An evaluation that falls back on the whole matrix says why, and how long that should take, in its `notice`.

**Memory.** None is set aside for a second pass, which about doubles what an attempt holds. An attempt that ran out in it used to be repeated with twice the demand, and at 800,000 sites that was refused on a node of 24 GiB.
Setting it aside for every attempt would halve what a cluster admits, for the sake of the few that miss. Instead the verdict now reads the first pass's sums. If regressions at most thirty times more accurate will do, the next attempt takes those, with the
same demand and no second pass. This is tested in the simulator, and was not run at that size.

**Not solved.**

- Until it got [another basis](layers.md), a rough field in a layer still took ten times the usual time. If its log-likelihood is near zero too, it goes to the whole factor: one of 60,000 sites left 110 budgets.
- Progress stays at 100% during a second pass.
- A fit's later evaluations learnt nothing from an earlier miss. They [now do](experience.md).
