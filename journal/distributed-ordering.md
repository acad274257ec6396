# A gang orders the dataset, and every model reads it by chunk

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

It replaced the orderer, the shards, their offers and repair, and the ordering ahead of a fit. Nothing is on a disk now, so a full disk no longer changes a fit's last digits.
A member serves records without waiting for a turn or for its reservation. Otherwise two runs on overlapping gangs could each hold what the other waits for.

## The order

- **Buckets come from a sample, and the cuts do not.** Pieces cut by rank from a sampled partition would be ragged, and their errors add up along the path. Exact cuts cost two or three small rounds for each depth,
  and let a test assert that a gang finds exactly the order, the neighbours and the grains that one node does.
- **The path's top no longer waits.** Above a piece, the second half of a cell starts where the path *would* leave the first if that box were evenly filled, and the first half aims there.
- **Buckets are cut in the coordinates as given,** and never through equal places. So a station lies in one bucket, and the gaps between buckets bound how near two sites are, which placing needs.
- **Each replicate begins at the corner where the one before it ends.** Before, the span that held the end of one and the start of the next had a frame round both whole replicates, and in the test its node fetched every row.

## The models

I had meant to order under a reference metric, and again once the metric had drifted. But the boxes of the expansions and of the far field depend on the true metric, so they would need a survey at each point anyway.
Ordering takes about 1 µs a site and an evaluation 40 or more, so a drift that cost 3% would lose more than it saved. Each anisotropy gets its own order. What that forgoes is kept predictors
while the anisotropy moves, which there never were.

- **The mean's basis** was Gram-Schmidt with three passes for each term. It now comes from one Gram matrix in double-double, for small data too, and a second one of the basis gives the volume.
  Which rows are flagged comes from a histogram of the noise, in place of its quantiles. The groups of a model of logarithms come from a sample.
- **New sites** are not compared with the stored ones. How near they can be is bounded by the spacing of doubles. That is too weak below a smoothness of about 0.3, so such anisotropic maps still load all the rows.
- Three passes over all the sites were hidden in code that had been harmless: the deviations of every cell in `Far::new`, the trial of a "solid" that was only stretched or stacked, and the count of the far field's cost.
- A map by parcels rebuilt its sites from bare points. With known noise its regressions then never passed their probes. The test that compares each model by chunk with the same on all rows found that.
