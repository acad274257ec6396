# Rough witnesses, and near pairs that were made twice

> Witnesses that agree only to within a slack: built, and removed since they were less sure; why the factor did not halve.

**Problem.** The pairs, factors and traces are half of a later point, and about a fifth of that went on making everything twice. The aim was to halve them. **It was missed: they are 1.1 to 1.2 times cheaper,** and a first point gains at most 1.05.

**The rough witnesses were removed,** so the figures below overstate what is left. The first row of the next table stays. The rest is in the commit "Give entries, rotations and series rough witnesses", with its Lemma 80.

## Why they were removed

The lemma charged the bound for one wrong *number* that passes, and it was right. But one flipped *bit* can spoil many numbers.

- A wrong factor of a series changes all its quads. With several rows of them only their sum was compared, at the full slack. So the lemma did not bound what passed, where the exact checksum allows only rounding.
- The sums of entries and of rotated quads had a margin of 64 against such cancelling, but no proof.
- The shorter series had no bound. If it was off by more than the slack, a fault of that size could pass.
- Two faults could both pass, and one was charged. The bound on a series' error had no witness.
- The tests that tamper with an evaluation have under 16,384 sites, so only four new ones met a rough witness.

No wrong answer [was found](../runs/rough-witnesses-and-couplings.md). But the check would have been weaker, for about 3% of a point.

## What was built

The counts are for each 64 sites, at a later point of 200,000. They do not depend on the machine.

| Change | By itself |
|---|---|
| **Level 1's readers are known before [early patches](pairs-by-blocks.md) hand up.** They were not, so each near pair kept only its smooth quad, and was made again from its entries. Counting the makings showed it; no profile had. | `strong`: 47 near pairs made, then 24. Squares of entries, without witnesses: 750, then 396. On ten nodes 987, then 770. |
| **A rule for the sum of two blocks' entries.** Sixteen weights depend on the sites alone, and take about 100 bytes a site. Making them costs 4 to 9 µs a site, once. | Squares generated, with witnesses: 792, then 422. On ten nodes 1,540, then 841. |
| **A checksum for each rotation,** in place of a second one | About a quarter of its multiply-adds. Rotations of `strong` took 2.6 and 1.8 µs a site, but the checksums took 0.8. So it gains little here, and should gain more where multiply-adds are the limit. |
| **A shorter series as the witness of a series** | Modelled vector operations fell by 16% on cities, and 24 to 29% on `strong`. On cities 6% are not confirmed, and are made again. Aiming ten times above the slack, not three, made that 17%. |

One fault was charged once, not for each pair, so the slack could be hundreds of times a pair's tolerance. It took about 2% of the tolerance. What a rough witness did not confirm was made again and compared exactly.

*Wrong guess:* that the slack could follow the budget. A learnt budget stood for eight times the tolerance, and the term took 8% of it.

Under 16,384 sites all witnesses stayed exact. With rough ones there, a test of 2,040 sites stopped none of its faults in an expansion: all were below the slack, and no answer left its bound.

## The new profile

In µs a site, for the tasks that make pairs and regress, before and after. It is the fourth point of 200,000 sites on a modelled gang of ten. The two programs ran at once on one core of a busy Zen 5, so compare only within a cell. It is **one run**; an earlier one gave 1.20, 1.09, 1.15 and 1.13.

| | `strong` | cities | sphere | `medium`, AVX2 | [At the peak](pairs-by-blocks.md#the-roofline), on one node |
|---|---|---|---|---|---|
| entries and rules | 5.0, 3.1 | 6.4, 4.3 | 5.3, 3.4 | 6.3, 3.7 | 1 |
| rotations, mixings and norms | 4.7, 3.8 | 7.6, 6.7 | 4.1, 3.4 | 5.9, 4.8 | 0.7 |
| series and plans | 7.8, 6.0 | 9.1, 8.4 | 7.6, 6.7 | 8.3, 7.2 | 0.9 |
| factors, weights and traces | 9.0, 8.8 | 8.4, 8.5 | 6.7, 6.5 | 11.9, 11.6 | 4.2 |
| the store and its lookups | 4.0, 3.8 | 4.9, 4.7 | 3.3, 3.1 | 3.7, 3.6 | 0.3 |
| allocation, copies and the rest | 6.2, 5.7 | 7.7, 7.2 | 5.0, 4.6 | 6.5, 5.4 | 0 |
| **all** | **36.7, 31.4** | **44.0, 39.8** | **31.8, 27.7** | **42.6, 36.4** | **7** |

The last column is an estimate. On one node `strong` went from 41.9 to 37.5, and cities with AVX2 from 38.2 to 32.6. At 800,000 sites of cities the peak of memory went from 2,993 to 3,094 MB.

**Whole evaluations on fresh seeds gained only 1.035,** against 49cfcac6, by `bench/paths.py --seed 8101 --sites 50000 --start 0.6 --points 7`. That is one run on a busy machine, and its seven points include the making of the rules. All 96 answers agreed.

| | uniform | cities | roads | swaths | raster | sphere |
|---|---|---|---|---|---|---|
| times cheaper | 1.10 | 1.00 | **0.91** | 1.02 | 1.09 | 1.10 |
| peak MB: before, after | 594, 649 | 542, 551 | 395, 411 | 488, 526 | 534, 505 | 554, 551 |

Three runs of fourteen points on those roads gave 1.01, 1.03 and 0.99. No quiet machine has confirmed any of these times.

## What was not built

| Idea | Why |
|---|---|
| Keeping plans, lists and lookups between points | All planning takes 0.5 to 1. The store's time is misses of the cache on the quads themselves, which change at each point. |
| Other tolerances by level | Three times looser at any one level changed the series' modelled work by at most 2%, as near pairs became series of the highest order. |
| Sending a halo's pairs of level 1 | Ten nodes make 40 near pairs for 24, and 124 far ones for 90. By a count, sending would gain 3%, and add a wait. |
| Eight series at once, one in each lane | The orders in one tile run from 10 to 20, and the work grows with the fourth power. |
| The trace's tail in single | By a count, the worst case of its rounding allows only a tenth of the trace to be saved. |
| Keeping each pair's moments in the distance, in place of its entries | About 2 kB a site. |

## What is left

- An anchor generates 3,000 squares for a later point's 840, and its series take three times the work.
- Only 400,000 sites of a node are early, as more near pairs would not stay in the window. Taking level 1 in turn with them would lift that.
- A new basis costs a gang about 3 µs a site in moments, which are still made twice.
