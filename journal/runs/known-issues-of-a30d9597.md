# The known issues of a30d9597

> The README's list as it stood, with its figures. Only the open bugs stayed there, in a line each.

The limits went to the pages of their subjects, and the unexplained sightings to the [open leads](../open-leads.md).
The list was wrong in one thing: the smooth panels and the nodes that load all the rows had no test that was expected to fail.

## The list

Worst first. Each of these has a test that is expected to fail.

- Under `spacetime` with few sites a day, R's `anova` gives no p-value for most effects of the day. Fix a short `range`, if you know it. ([More](../bugs/days-and-strips.md))
- A mean is refused if fewer rows than it has terms escape a known noise that is over about 1e80 times theirs. ([More](../bugs/fewer-sound-rows-than-terms.md))
- A very smooth `network` or `separable` model with a nugget below about 1e-9 of the variance can have its gradient, draws or maps refused as `inaccurate`. Raise the nugget. ([More](../bugs/filter-without-fallback.md#still-open))
- An anisotropic field with a smoothness below about 0.25 is refused as `inaccurate` if two sites differ by only about 1e-30 of their distance from the origin. Round the coordinates. ([More](../bugs/rough-field-placed.md))
- On very smooth data with next to no nugget, joint draws and leave-one-out are refused as `inaccurate` if the matrix is all but singular in double. Raise the nugget. ([More](../bugs/large-smooth-maps.md))
- A loop of over 1,000 fits of different data, or 2,000 of the same, is refused as `over_quota`, since each is kept with its data. Call `fit.delete()` or `cholla_delete()` in the loop. ([Why](../bugs/clients-leave-things-behind.md))
- Draws use cores beyond `--threads`, and that time does not count against a quota of `seconds`. Limit the node by affinity or a cgroup. ([More](../bugs/draws-are-undercharged.md))
- If disks are full to the last block before their ledgers have a reserve, as 555d46dc could leave them, nothing can be read or deleted. Free a few MiB on each. ([More](../bugs/full-disks-without-a-reserve.md))
- Beyond 2,000 stations, `network` and `separable` need shared times and one nugget, and have no draws, regions or periods. Up to there they take one core. ([More](../decisions/network.md#what-is-open))
- Every node loads all the rows for a `local` scale, draws, screening, leaving out whole sites, or few stations with many rows. So those need larger nodes, not more. ([More](../bugs/outgrown-forecasts.md#what-is-open))
- With a few very large replicates, some nodes of a wide gang hold twice the usual sites: 1.1 GB against the median's 0.8, at a million sites on 24 nodes. ([More](../bugs/fullest-node.md))

These have no test, mostly since it would take too long, or go by the clock:

- A later point of a hundred million sites took 224 s, and a map of 25 million ran out of memory. Both causes are mended, but neither has been run again. A fit of a hundred million has not been tried, and may need more machines than `cholla plan` says. ([More](../decisions/hundred-million.md#a-second-try))
- A thousand nodes that start together, or lose their leader, can keep voters of one core too busy to elect one for a minute and a half. Give the voters more cores. ([More](../bugs/voters-drown-in-retries.md))
- A lone node with the least memory that `cholla plan` asks for can run out of it after minutes, with a gradient of over two million sites. Leave a third more. ([More](review-of-pieces-and-time.md))
- A wide evaluation can wait for minutes on a small cluster while other analysts' short ones pass it. ([More](promises-with-the-new-models.md))
- A smooth field along roads can take twice the time and 1.7 times the memory that it took with 2bd36ceb. ([More](later-paths-against-2bd36ceb.md))
- With `lon,lat` or `x,y,z`, `spacetime` takes time in proportion to the rows only if the sites are many ranges across. With a longer range every node reads all the rows, and the time grows with their square. Project regional data to `x,y`. ([More](../decisions/space-and-time.md#what-is-left))
- Sites that fill a solid in space can cost fifty times the usual. If their whole factor does not fit, they can still be `too_large`, and only after minutes. Add nodes. ([More](../bugs/solids.md))
- A panel of over 2,000 stations whose outage has over 9,000 gaps goes to the filter. It is refused as `inaccurate` if no node can hold that, or if it would take over about five minutes. Drop those times. ([More](../bugs/regional-outage.md))
- A smooth field in a layer with little noise can cost over ten times the usual. So can a smoothness over 2 with a nugget below about 1e-5 of the variance. ([More](../decisions/whole-paths.md#evaluations-that-cost-ten-times-the-usual))
- An evaluation may not end while its nodes die more often than a new one takes to catch up, which can be a quarter of its whole time. On unlike CPUs, each death starts it over.
  If that goes on, it can be refused as `unavailable`, as if it had killed them. Add nodes, and submit it again. ([More](../bugs/steady-replacement.md))
- An evaluation that fills the cluster gives way to other analysts' only if theirs are far shorter, and it is not half done. Set a quota of `seconds`. ([Why](../bugs/long-run-keeps-its-memory.md))
- On very crowded cores, a fault can keep a few seconds of work waiting for over a minute, since each fit gets only its share of what is left. A node can take as long to be ready, and maps [fail if disks stay full](half-broken-runs.md#on-starved-cores-again) for minutes. Add nodes. ([More](../bugs/work-crawls-among-many-fits.md))
- Where covariates tie a few sensors together and some are off in all their rows, up to 3 screenings in 100 do not settle. They say so, and can miss those or flag sound ones. Screen again without the covariates. ([More](../bugs/faulty-mountain-station.md#flags-in-doubt))
- A fit of a strong trend that is not in its mean can end unconverged, and says so, if it has over 2,000 rows, a free `shift`, or next to no noise. Put the trend in the mean. ([More](../bugs/endless-range.md))
- R takes about ten seconds for each million cells of an `.asc` grid. Save it as GeoTIFF. ([More](../bugs/slow-ascii-grids.md))
- No share limits an analyst's small writes to the ledger, so very many of them may slow down the others' requests. ([More](../bugs/outgrown-forecasts.md#what-is-open))
- Amid an upgrade from 3b9f3e80, a new client cannot predict, and a repeated upload from R can be a `conflict`. Let uploads end, and upgrade the nodes first. ([More](../bugs/upgrades-break-sessions.md))
- We never explained why a living node was once counted as lost, a leader once fell silent, or one wiped node once changed a fit's last digits. ([More](half-broken-runs.md#old-sightings-tried-again))
- Earlier releases showed three things once each, which we never explained: a node [1% over its `--memory`](separate-machines.md#one-machine), a [wait of 66 s](separate-machines.md#a-thousand-machines) after a leader's loss on 1,000 machines,
  and [a minute without an answer](../bugs/unanswered-analyst.md) on 512. Leave some room above that limit.
