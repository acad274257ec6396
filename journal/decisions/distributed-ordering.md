# A gang orders the dataset, and every model reads it by chunk

> A gang orders a large dataset together, and every model of a surface reads it by chunk; it replaces the next two.

**The problem.** One member ordered a large dataset, and held 100 to 200 bytes a site meanwhile: 13 s at ten million sites, and 10 GB at a hundred million. With known noise, replicates,
anisotropy, stations or effects there was no stored form at all, and every member loaded and ordered every row.

The two looked like separate tasks, and are one. Each richer model has sums over all the rows that change with the parameters: the logarithms of the scales, the rounding of the data,
and the deviations within stations. No orderer can put those in a head once. So the models needed sums over a gang before the graph begins, and so did the ordering.

## One mechanism

| Option | Verdict |
|---|---|
| Task classes in the evaluation's graph | The graph's shape depends on the result: the number of stations, the outline, the neighbours. It would take a run for each round, and some thirty commands in the ledger. Not built |
| Members in lock step, with collective calls | A member that has an answer in its cache, or joins as an heir, is out of step. Not built |
| **Records that are pure functions, each made at its home when it is first asked for** | Chosen. There is no protocol for a loss: a home moves, and what is missing is made from what it came from |

It replaced the orderer, the shards, their offers and repair, and the ordering ahead of a fit. No record is on a disk.
A member serves records without waiting for a turn or for its reservation. Otherwise two runs on overlapping gangs could each hold what the other waits for.

## The order

- **Buckets come from a sample, and the cuts do not.** Pieces cut by rank from a sampled partition would be ragged, and their errors add up along the path. Exact cuts cost two or three small rounds for each depth,
  and let a test assert that a gang finds exactly the order, the neighbours and the grains that one node does.
- **The path's top no longer waits.** Above a piece, the second half of a cell starts where the path *would* leave the first if that box were evenly filled, and the first half aims there.
- **Buckets are cut in the coordinates as given,** and never through equal places. So a station lies in one bucket, and the gaps between buckets bound how near two sites are, which placing needs.
- **Each replicate begins at the corner where the one before it ends.** Before, the span that held the end of one and the start of the next had a frame round both whole replicates, and a map counted the space between them as part of its size. With both, one node of the test fetched every row.

## The models

I had meant to order under a reference metric, and again once the metric had drifted. But the boxes of the expansions and of the far field depend on the true metric, so they would need a survey at each point anyway.
Ordering takes 1.3 µs a site on one node and 4 to 8 on a gang, and a first point 250 to 400 on the machine below. So a drift that cost 3% would lose more than it saved; I did not measure what a drift costs. Each anisotropy gets its own order. What that forgoes is kept predictors
while the anisotropy moves, which there never were.

- **The mean's basis** was Gram-Schmidt with three passes for each term. It now comes from one Gram matrix in double-double, for small data too, and a second one of the basis gives the volume.
  Which rows are flagged comes from a histogram of the noise, in place of its quantiles. The groups of a model of logarithms come from a sample.
- **New sites** are not compared with the stored ones. How near they can be is bounded by the spacing of doubles. That is too weak below a smoothness of about 0.3, so such anisotropic maps still load all the rows.
- Three passes over all the sites were hidden in code that had been harmless: the deviations of every cell in `Far::new`, the trial of a "solid" that was only stretched or stacked, and the count of the far field's cost.
- A map by parcels rebuilt its sites from bare points. With known noise its regressions then never passed their probes. The test that compares each model by chunk with the same on all rows found that.

### How near two sites can be

The error of placing is charged at the covariance's steepest slope beyond the least distance between different sites. Any lower bound on that distance will do.

- Two rows of one bucket are compared as before. Two of different buckets are at least the gap between the buckets' boxes apart, less the rounding of a point on the sphere. Two of different replicates are out of reach, and do not count.
- A row and a new site that differ do so in some coordinate. If the row's is zero, they differ by the new site's. Otherwise they differ by at least half a unit in the last place of the row's, which is over `ε/4` of it. So the least sizes of the coordinates that are not zero give a bound.
- On the sphere that is in degrees, and two longitudes may also differ by a turn and a unit in the last place. A difference of `δ` degrees is a chord of at least `R δ cos(lat) / 90`, and `cos(lat) ≥ 1 − |lat| / 90`.

## Figures

`bench/startup.py --answer`, with `quick` builds in turn on a quiet machine of 32 EPYC cores with AVX2. The two commits differ only by this change. All nodes are on that one machine.
The three runs at 800,000 sites are medium, cities and cities, each with its own seed; on one node all three are medium. [The raw lines](../runs/results/distributed-ordering.txt).

| | 9408b7e2 | 0c98813a |
|---|---|---|
| 800,000 sites, 28 nodes: seconds to prepare | 1.42, 1.27, 1.37 | 0.60, 0.51, 0.52 |
| core-seconds of that | 3.4, 2.9, 3.5 | 6.6, 5.0, 5.2 |
| core-seconds of the evaluation's tasks | 276, 302, 305 | 279, 309, 298 |
| its seconds | 11.6, 15.4, 15.0 | 11.3, 15.4, 16.7 |
| thousands of sites held: the median node | 209, 287, 270 | 213, 274, 246 |
| the fullest | 303, 442, 434 | 299, 451, 434 |
| 800,000 sites, one node of 32 threads: seconds to prepare | 0.65, 0.73, 0.70 | 0.26, 0.27, 0.25 |
| ten million on rings, 30 nodes: seconds to prepare | 12.3, 12.1 | 2.2, 2.0 |
| core-seconds of that | 29, 29 | 46, 41 |

So the new order costs nothing in halos or in tasks, and finding it takes half as much processor time again. On one thread it took 1.0 s in place of 0.9, in one run on a busy machine.

- **Ten million,** once: the answer came 96 s later, from 2,560 core-seconds, and was within 7e-12 of the exact one. The fullest node held 1.6 million sites and 4.5 GiB of its 8. On 64 cores that is 40 s of tasks. It was not run on separate machines.
- **A hundred million rows,** once: 4.5 GB of uniform sites went up in 42 s, and the first tasks ran 25 s later on 30 nodes. No node had held more than 4.3 million rows or 845 MiB. The evaluation was then cancelled.

The checker with `--seed 7 --nodes 8 --zones 4 --stored-sites 80000 --faults churn,kill_in_repair,destroy_zone` found all 24 promises kept at 0c98813a, and two minutes of `tests/fit_losses.py` broke nothing.
No test cuts a single link while a form is read, so the asking of a home through another member is untried.

## What is left

- **The head still grows with the sites, on every node:** the neighbours, discs and boxes of all cells from level 2 up, and every grain. By a count that is about 1.6 bytes a site in memory, as before; what travels is half as much.
  The engine reads those levels while it plans, where nothing may wait. Before they can be paged by piece, a task must work out each node's reach.
- **Kept predictors** are still one file that every node reads, and there are none above four million sites. They are no function of the dataset, so they cannot be records as those are. They need a page for each piece at the holders of the file.
- **Each slice sends a message to each bucket.** That is three million at a hundred million rows, and probably most of the 6 µs a site there. One question for all that a member has would help a narrow gang. On a wide one the shuffle connects every pair of members, and would need two stages.
- **A file that came as one request** is read by at most sixteen members, each of which fetches all of its numbers.
- **Few stations with very many rows** still load everywhere, since a piece has at least 4,096 stations. So do draws, leaving out whole sites, and models in time.
- Leave-one-out by chunk did not treat rows that all but determine a coefficient apart. [It now does](../bugs/huge-variance-left-out.md).
- A member that serves records before its own reservation has come uses memory that its account has not yet set aside: about 130 bytes for each row of its share.
- Every client still holds the whole table.
