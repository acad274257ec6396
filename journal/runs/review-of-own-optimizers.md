# An independent review of the changes for users' own optimizers

> No answer left its bound. But neighbours went unseen after the ledger moved results to the disk, and each point cost the leader five times the bytes.

It covers 8919141f to 0b699b77 ([the design](../bugs/own-optimizers.md)). Figures are single runs on a crowded machine.

## What broke, and is mended

| Fault | How it showed | The mend |
|---|---|---|
| A listing ends where the evaluations on the disk do, and only one was read. After each megabyte of the cluster's results, a fit's next 64 points saw none of their neighbours | 0 of 3 near points were smoothed, with no sign. So false successes were back, and bits depended on other analysts' work | Every page is read |
| Each point read up to 64 whole evaluations from the leader | See below | The node keeps the latest points of 256 fits. It reads only those that came through another node, and outcomes only for a point that has neighbours |
| Each point of a fine scan waited for the one before | Its bases were 4, 5, 6 and so on | From its sixth point, a scan has no base, or shares one if its steps are under 1e-7 |
| Python's workers had fits of their own | L-BFGS-B with spawned `workers` ended 0.88 below the peak of 1,500 sites | Forked workers get the parent's fit by an idempotency key, and a pickled model names it. They now wait for each other's earlier points, as threads do |
| The least range in `covariance.bounds` was the diameter over the rows | For two distant towns the peak lay below it, and L-BFGS-B reported success 4.7 short | It is also at most a quarter of the median gap between sites; likewise in time |
| P130 promised that a batch has a loop's bits at any size | By reading: from 20,000 sites they learn differently | The promise is narrowed |

Twelve analysts sent shrinking random points, one at a time, on 30 sites, through the two nodes of three that did not lead. This is the leader's cost for each point.

| Build | Processor, ms | Sent, kB |
|---|---|---|
| 2bd36ceb, three runs | 2.9 to 3.1 | 10.2 to 10.4 |
| as reviewed, two runs | 4.0 to 4.2 | 54 to 56 |
| mended, two runs | 3.0 to 3.1 | 10.4 to 10.5 |

A client that sends each point to another node still has the node read those in between. A slimmer query would have needed a new message amid upgrades, and would still have read pages from the disk.

## What held

- **Lemma 66.** It assumes nothing of the move, and a move that is not finite fails every comparison. Seven chains of 24 steps, from 1e-8 to 2.5e-4, were held against dense answers at 1,200 sites:
  by both methods, under REML, on logarithms with a shift, with gradients, and at log-likelihoods of 3 and 0.05. Of the 140 moved answers, none was off by over 0.7 of its bound, and the widest bound was 8.7e-9.
  The terms added up to 4e-13, and `logdet` was within twice the bound. Moved gradients were only refereed.
- **Losses.** On gangs of three, by both methods, the leader or a member was killed during the point that finds the gradient, and a member during a later one. The bits stayed.
- **An upgrade** from 2bd36ceb, node by node, with near points in flight. Nothing was smoothed until the last node had the new build.
- **A gradient beyond the memory or the quota** cost no answer. **Racing tries** of one key took effect once.
- **Optimizers,** at 1,000 sites. R's L-BFGS-B and Nelder-Mead reached the peak on logarithms and in raw units, and so did its BFGS in raw units. Its CG came within 2e-4, and ran out of iterations. Powell on logarithms came within 0.003.
- The strict copies of the four cases fail at 2bd36ceb, that of the overflow by raising the error itself. The change touched no old test.
  Its test of a refused gradient lost its premise when double-double got a gradient, and now has over 2,000 rows, with the same assertions.

## What stays

- Where the gradient cannot be afforded, differences stay noisy, and only the missing `smoothed_from` shows it. At 2,550 sites on 256 MiB, a slope was 0.2% off. Smoothing by a secant from a longer step would need no gradient, but the cluster would have to add points of its own.
- A Hessian over short steps mixes noise with Fisher's information. The table has the worst ratio of a standard error to the dense one, by each program's formula. The manual and the clients' help now say which steps to take.

  | Steps, on logarithms | 150 sites | 400, before and after | 1,200, before and after |
  |---|---|---|---|
  | as `nlm`, 1e-4 | 1.00 | 0.87; 1.29 | 1.08; 0.90 |
  | as statsmodels, 1.2e-4 | 1.00 | not definite; 1.04 | 0.27; 1.04 |
  | as `optimHess`, 1e-3 | 1.00 | 1.00; 1.00 | 1.00; 1.00 |
- A scan of tiny nuggets pays for one gradient, since its first step cannot be told from a difference.
