# The fixes up to ff42fc08, one by one

> The fixes up to ff42fc08, as users saw them.

The [changelog](../../CHANGELOG.md) keeps what a user must do about these. Newest first.

- From 80,000 sites, leave-one-out gave `inf` in place of a huge variance with no warning. Every infinite variance now has one there.
- A running fit's `waiting_for` also says what holds up its evaluation, and the command line and the page show it.
- A test whose p-value is 0 now also says when it has allowed for a mean that absorbs part of the field.
- An upgrade failed unfinished evaluations on stations with replicates or times as `too_large` or `over_quota`, and a search's as `inaccurate`.
- Under a quota of `seconds`, a node that was paused or slow could get an evaluation refused as `over_quota`. Its tasks are now charged by processor time, and not by the clock.
- A map that ended during a long outage of the quorum was failed when the quorum returned. Outages in a row could also fail the preparation of a large evaluation.
- An empty node that still waited for one of its seeds was given work, which then hung.
- A backup that was restored on every seed made clusters that served side by side. All but one now halt.
- R took a packed NetCDF layer's limits of 64 whole bits for true units. It refuses a window on a GeoTIFF whose rows run from south to north, which terra reads upside down.
- The command line and R read a Parquet file's durations as bare counts, so new sites in another unit than the data's got wrong predictions. They are now read in seconds. Fit again if a saved fit has such a column that was not in seconds.
- In Python and R, coordinates named `y, x` or `northing, easting` mirrored the map of a raster or of points, and a saved map. Make such maps again.
  Names that say north and east now go by name. `y, x` and `N_m, E_m` may be meant either way, so they are refused there, also in a saved fit. Tables are answered as before.
- R fitted masked and invalid cells of a raster that `terra::rast` had opened, and read signed bytes as unsigned ([some cases remain](../../README.md#known-issues)). A map lost its coordinate system after `subset()` or a choice of columns.
- Python and R show what a fit waits for, where they said "finding a start".
- A pickle of a fitted `ChollaRegressor` held the token of its `cluster`. Once unpickled, it needs its cluster again for another fit.
- Python and R predicted wrongly from a term such as `pmin(h, 3 * median(h))`, if most rows were new sites above that cap. It is refused.
- Python read categorical durations in a Parquet file as bare counts.
- A column that is given twice in `predict` is refused, where the last was taken. So are `.` and `..` as new names for tokens and quotas, which `cholla quota reset` could not reach.
- A `nested,spacetime` fit could stop at the least range, far below its maximum, if one field was short-lived and the other lasted.
- A `DELETE` that was refused could take effect later, if a copy of it lay in a paused node. An upload could likewise be charged again for good. A refused deletion now stays refused under its `Idempotency-Key`.
- One small node could make a cluster with room refuse draws as `too_large`. A retry now asks for more on each node, and so leaves that node out.
- Under REML with merged rows, an information on the nugget that is only rounding is withheld.
- Many small gradients at once could take a node beyond `--memory`. Each now sets aside what its information takes, so a small node runs fewer at once.
- Leave-one-out's mean could be many standard errors off for a row that all but alone determines a coefficient. Its `inf` for a row with a fill value in a covariate now has the warning.
- An anisotropic fit whose ratio was on its bound could list a standard error for the ratio, in place of the angle's.
- A node that advertised an address which every machine has, such as Debian's 127.0.1.1, let other nodes count their own votes twice, and a cut could then lose saved results. It now gets no vote, and with a loopback address
  it refuses to start. If `cholla status` shows such an address, mend it before you upgrade.
- An empty node could join a restored copy while its other seeds were down, and a copy could halt the cluster that was backed up. A copy on most of that cluster's seeds could serve beside it.
- A second cluster did not halt if the older had been restored at a seed other than the lowest, and its seeds had lost their votes.
- A machine that took over a seed's address voted twice. No cluster was founded if its first seed had its own name on 127.0.1.1.
- An empty node of a copy could join the real cluster, if their seeds had the same names at other addresses. A sole voter that waits for a seed's name now tells clients so.
- `saved_twice` counted the copies on a disk that had come back old. It is now false until they have been checked.
- An upload that was stuck on a hung disk stayed charged to its owner's quota. An evaluation with many listed sites could be refused as `over_quota` with 8 MiB to spare.
- A survivor of a recovery that missed two more set its longer log aside. One whose name server was silent called too late to stop a recovery that lacked its results.
- SIGTERM to all nodes, up to 4 s apart, left two voters. A voter that no node can replace now takes 4 s longer to leave.
- An evaluation reported too long a time if a leader whose clock was ahead took over while it ran.
- Standard errors from the expected information were now and then a quarter off for a weak field, above all under REML with covariates. A gradient takes a little longer.
- On a flat ridge, standard errors from the observed information could be several times those at the exact peak. Such a fit now goes closer to its peak.
- A fit whose nugget was held up by refused points could warn that the data show no measurement error.
- A bit that flipped in an answer, between its verdict and its being read from the ledger, was not caught. Nor was one in a gradient's partial sums. A saved answer now has a checksum.
- Leave-one-out gave `inf` for a row that shares a coefficient only with very noisy rows. For a row with a covariate far beyond the others' it did so without a warning.
- Draws and leave-one-out on very smooth data were refused for the accuracy of a log-likelihood that they do not use.
- If the mean explained the values exactly, an information that was lost in rounding could be given.
- Draws with the most neighbours could take a small node beyond its `--memory`.
- One full disk could change the last digits of a fit's later evaluations.
- Python refuses a NetCDF layer whose [unit was changed in place](../bugs/stale-marks.md) across its valid range, where its file shows that, and bands whose nodata is in doubt after a NetCDF file masked or held them.
  Where the file has a layer's very cells, it applies a lone `valid_min` or `valid_max` through rioxarray, scales one band of an image with unlike scales,
  and accepts bands that were reprojected, padded or given a nodata before `to_dataset("band")`.
- Python keeps `scale()`, `center()` and `poly()` of quoted columns apart, if their names differ only in signs. Fit such a model again.
- Python drops the empty cells of a NetCDF layer in `days`, and of a raster after `to_dataset("band")`. It refuses a layer for which such a dataset's nodata or scale is in doubt. Python and R keep packed cells that lie on a limit of their valid range. A saved R fit works out its tests of the mean anew.
- Under `spacetime`, R's `anova` gave about 0.1 for a plain effect of the day. It now finds that where the data show a short range, and otherwise mostly says that they cannot tell.
- Python applies a raster's scale only to cells that are as their file has them, and [doubts a unit of its axes](../../docs/data.md) that is not its system's. It checks a valid range against the file, and so accepts more sound layers.
- Python refuses formulas that it worked out wrongly: `I(a^2)`, `a - b ~ 1`, more sums of truth values, and integers that wrap round within an expression. R's `coords = ~ . - value` leaves out the value.
- Python and R place new cells by their `lon` and `lat` if their axes merely count them, refuse rasters in km beside others in m, and take a GeoPackage's undefined system for none. R keeps the datum of axes in km.
- Python and R drop more kinds of empty NetCDF cell. Python unpacks files in double precision, and matches labels to a `MultiIndex` by the names of its levels. R refuses text without a zone beside moments that are not in UTC.
- Groups, regions and weights in an array of a raster's shape are no longer scrambled, nor is an array of covariates whose names contain each other. R refuses a Gaussian grid, whose cells it moved. R's map of a raster without a system gets the model's.
- The clients wait for a large upload whose copies take over 16 minutes. `cholla fits export` notices a history that a proxy has cut short.
- A repeated POST got `not_found`, although it had taken effect, if a dataset that it named had been deleted since.
- An upload that was repeated under its key was charged for both tries, and could be refused as `over_quota`. One whose copies took over 15 minutes was always refused.
- A fit on stations was refused as `too_large` after smaller nodes had joined. On a busy cluster, a fit could stay on a node that was too small for its search, and fail.
- Python and R read a NetCDF file's system from its own or its layers' attributes, prefer an exact code to CF's parameters, and refuse axes that have no system and state another unit than the model's. R refuses coordinates of the class `units` that differ from each other or from the system,
  and no longer adds up `replicate = ~ year(date) + month(date)`. Python refuses more rasters whose scale or valid range is stale, and a doubtful series of groups beside dropped rows.
- Very many repeated rows with replicates or time and no nugget are refused as `not_positive_definite`, and no longer as `too_large`.
- Leave-one-out warns when it gives an infinite variance in place of one that is only huge.
- A profile interval could end too soon, on a plateau, at the search's floor on the nugget, or at its bound on the range. Such an end now goes on, or is null with a warning.
- Standard errors from the observed information were too small on a flat ridge. With the ratio fixed, the angle could be reported outside 0 to 180.
- A backup that was restored elsewhere with the same secret could take an emptied node of the real cluster. A node with an empty folder now joins only the cluster of its seeds.
- Two suspended voters of five and three emptied former ones could bring an old ledger back. When three voters of five lose their disks at once, the cluster now always waits for `cholla recover`.
- `cholla recover` could go on without the results of a survivor that had a new address, or whose disk was read-only at its start.
- `saved_twice` and the warning of `cholla status` now wait until a cluster that has grown from one node has copied its datasets.
- No node could start while one seed's name did not resolve. It now goes on at once, and keeps looking the name up.
- An empty node prefers a seed that has the same seeds as itself. It could follow a retired seed into a restored copy.
- A voter whose disk hangs is replaced, and a leader whose disk hangs hands the lead on. Older results could not be read meanwhile.
- `cholla restore` and `cholla recover` resolve a name with several addresses as the node does. `cholla backup` no longer converts the backup of an earlier release's cluster.
- Work was refused as `too_large` after a restore on fewer and larger nodes, and after an upgrade if it needed every node.
- After a leader's clock had been ahead, reports said that evaluations took 0 s.
- R dropped the zone of the moments in a GeoPackage, GeoJSON or FlatGeobuf file, ignored the units of new sites' coordinates, and added up `replicate = ~ year + month`.
- An R fit that `do.call` or `Map` had made with a `cluster` held the token. **Revoke a token if you have shared such a fit.**
- Python matched a series of labels or weights by position if the table had pandas' default index, scaled a raster twice after arithmetic, and fitted invalid cells after `.where()`.
  It transposed the map of `from_arrays(table[["y", "x"]], ...)`, kept empty text in GeoParquet as a level, and among threads could take a new level for the first.
- NetCDF cells were misplaced if their axes were packed, or in radians, feet or `1000 m`, or if their system was stated in a less common way. What cannot be read is [now refused](../../docs/data.md).
  A NetCDF map that Python saved without a system was upside down to GDAL and terra.
- These were refused, and are now answered: a large map of smooth data in Python and R; large data in `ChollaRegressor`; a validation in which one fold has a whole level; many levels with names in other alphabets;
  saving a fit with categories of dates; a new model after the node in `$CHOLLA_SERVER` is lost; and a Python model after a restore.
- `ChollaRegressor` takes columns named `lon` and `lat` for degrees, as `Model` does. `cholla predict --map` refuses several times or replicates at one place, of which it drew one.
  The page no longer goes stale while its analyst predicts. Parquet's times of day in nanoseconds are labels at the shell and in R, as the others are.
- A bit that flipped in a node's copy of the data, in its table of covariances or in the check's sums could give a wrong log-likelihood. All of those now have checksums, and the evaluation is
  [tried again](../bugs/flipped-bit-in-a-node.md) from a fresh copy. A map's regressions and the simulation behind its draws are worked out twice for the same reason, and so take twice as long.
- Under REML with covariates and a few stations, standard errors could be off by a factor of two. With up to 28 sites or stations the information is now [exact](../bugs/scattered-information.md).
- Draws of the smoothest fields in a volume could have a spread that was 1% off, with only a warning. They now take more neighbours, and if that is not enough they are refused, by `cholla simulate` too.
- Under REML, with repeated sites, unequal known noise and covariates, the nugget's standard error could be [many times too small](../bugs/deviations-that-the-mean-uses-up.md).
- The derivative by a variance below about 1e-13 of the nugget was wrong. Where the information is lost in rounding, an evaluation now has `information_withheld` in its place, and a fit has a warning in place of standard errors.
- Python and R ignored the Z of points. It is now [a third coordinate](../../docs/data.md), or is refused where that is in doubt. Python reads back its GeoPackages with heights, and its NetCDF maps with draws.
- A Python formula that both spelt an integer column and computed with it got `2.0` for `2`.
- These were refused, and are now answered: many repeated rows with replicates or time; a prediction at a few sites whose log-likelihood is near zero; an anisotropic fit without a centre while the nodes are full;
  and a mean with a term that rests on rows with a huge known noise.
- One failed or wrong read of a node's disk refused sound data for good as `invalid_input`. It is now tried again.
- Among nodes of unlike memory, a fit that went to a small one failed as `too_large`. It now moves to one that can hold it.
- A node that was cut off from a dataset's holders refused the evaluations that it was given. They now go to other nodes.
- Handing over or rechecking thousands of datasets took minutes, so that SIGTERM ended as a loss, and disks that were replaced in quick succession lost files. The scarcest files are now copied first.
- A delayed `cholla quota reset` could undo a later `quota set`. After a restore with another secret, a repeated token request gave a token that did not work; it is now a `conflict`.
- A low quota of `optimizers` no longer holds back an operator's fits, and a fit that waits under it says so.
- `cholla loglik`, `predict` and `validate`, and predictions and validations in Python and R, left fits and datasets behind until the quota refused all work. They now [leave nothing](../../docs/api.md#loans).
  A loop of Python models or R likelihoods leaves only its last ones, and the data of its fits if it does not delete those.
- R reads 64-bit integers as labels, weights and groups, and writes a map with no coordinate system to NetCDF without calling it degrees. An R fit of an earlier version refuses
  a term that it cannot work out again. Python reads the NetCDF maps that R writes, and saves a fit with a covariate from `pandas.cut`.
- Quotas refused an operator's maps and fits, and threw away an analyst's map after it was computed. A map that does not fit the quota is now refused when it is submitted.
- A fit could wait for hours on a node that another analyst's evaluation had filled, beside idle nodes, and that node left `POST /v1/fits` unanswered.
- A file that is slow to read no longer keeps other analysts from running, or from reading their results.
- Searches on many threads, and idempotency keys, could take a small node beyond its `--memory`.
- A Slurm job starts although one of its first three nodes dies, and when it is requeued.
- An analyst with an operator's name could get a token by repeating that operator's idempotency key. `POST /v1/nodes/ID/leave` ignored its key.
- A node's log kept terminal escapes from columns' names. A `--dir` or `--data` behind another user's folder or link in `/tmp` is refused.
- A hung disk could hold every gang of its node after many small uploads. Datasets could not cross links of a few Mbit/s between nodes.
- One lost or rebooted node, or a restore whose nodes started late, could end an evaluation as `too_large` or `over_quota`, and a fit unconverged. A cluster of three nodes or more now accepts
  only what it could hold without its largest node, so it **needs one node more** for its largest work. `cholla plan` gives the same verdict as the cluster.
- A stream of small evaluations could keep a large one queued for ever, and so could a restarting node one that was too large. An evaluation whose nodes die under it eight times is refused as `unavailable`.
- Joint draws had seams, so a slope or a difference between close new sites could have far too much spread. Very smooth fields in a volume had the wrong spread, and now take longer to draw.
  A seed gives slightly other draws. Their simulation could take a small node beyond its memory.
- Under REML, the gradient by a field of very long range could be off by many standard errors, and the multiscale method's standard errors far too small. A fit in extreme units could start far off, and end unconverged.
- Below 6,000 sites, a predicted variance beside a site without noise could be far off. Leave-one-out, draws and large maps were refused if the log-likelihood was near zero; they are now saved without it.
- A running fit could show a `loglik` that broke 1e-8. An evaluation that was run again for memory, or because it was stuck, got other last digits.
- Former voters could bring an old ledger back, if most of them had been emptied. A rolling restart, or one disk that could not be opened, could keep a sound cluster down.
- A node that came back on its disk from when it was alone could erase the saved results on every node. It now waits for its other seeds before it answers, and `cholla up` adds new nodes to the seeds.
- `cholla recover` on a survivor that lagged discarded results that another survivor had. That recovery is now refused, with the address of the longer log.
- Seeds found a cluster only with the file `found`, as under `--explicit-founding`, so that an empty disk never starts a second one. A node without `--seeds` needs no file, and admits no other node.
- A seed that had once run without `--seeds` halted the sound cluster. It now halts only itself.
- After a restore or a recovery, the ids of datasets, fits and tokens were given out again, so an open notebook could compute on other data. New ids now have 16 digits.
- A batch of evaluations in Python or R that spanned a restore or a recovery could return the answers of other points. It now ends as `unavailable`.
- A living node could be evicted just after the voters had changed.
- A bit that flipped in the ledger's file could change a saved result, or drop the last one of a cluster of one.
- A fit could end far below the maximum and say `converged`: on a plane with a little noise, with a weak or a second field, from a poor `start`, with a dense town in a
  sparse country, or with no nugget at all. It now surveys the likelihood first, which takes a few seconds. `max_evaluations` is 400 unless given.
- A likelihood-ratio test could reject a true hypothesis with certainty, because the search under it had stopped short.
- `--test ratio=1` rejected true isotropy in up to half of small surveys.
- Tests and intervals of the range, the variance and the nugget were wrong far too often without REML, if the mean had a trend or the range was long; and with a field too faint to be seen.
  R's `anova` took peaks of chance for anisotropy, and gave p-values for fits that had not converged. R's `confint` now gives **profile intervals** for the covariance's parameters, for which the
  cluster runs the fit again. Its intervals of the mean are wider if the range is about that of the region.
- A fit on a nearly flat ridge, or an anisotropic one at isotropy, could end unconverged at its peak. One that ends at a ratio below 0.05 now tries all angles.
- R's tests and intervals of a factor of regions, patches, strips, days, replicates or stations found effects in 10 to 85% of flat datasets. They may now run the fit again, by REML.
  Rows that are set aside no longer count as data there, and a large known noise no longer withholds every p-value.
- A fit that stalled said `converged` while it expected to gain up to 0.05. It now goes on with the true curvature, until it expects less than 0.002.
- An anisotropic fit of up to 320 nearly uncorrelated sites often missed a higher peak at a tiny ratio. A small fit could miss one at the highest smoothness.
- R's tests and intervals of a trend in time, or of a covariate of a few replicates, were wrong in up to a quarter of small surveys.
- The lower end of an anisotropic range was often not found, and that of the smoothness was too high if the nugget was near zero. A `spacetime` fit could miss a peak.
- Profile intervals could stop short where the likelihood has a second ridge, and the ratio's could reach 1 although isotropy was rejected.
- Under REML, a field whose range is far beyond the sites had standard errors that were too small, by either method.
- `cholla simulate --sites` draws from the model also with a smoothness above 1, and with nested, anisotropic and space-time covariances. For those a seed gives other values than
  before. The benchmark cases are unchanged.
- A map from values near 1e-100 is answered, and no longer blamed on the nodes' memory. Means and variances below 5e-91 in the data's units are no longer given as zero.
- From 6,000 to 10,000 sites, a smooth field without a nugget is tried in double-double, as promised, and not refused at once.
- Rows less than 1e-149 ranges apart, in a model with time or anisotropy, are refused. Their log-likelihood could be wrong by percents.
- An answer has the same bits on any number of like nodes, by either method and either product. So the loss of a node no longer moves a fit's standard errors by a few percent.
- A fit's `loglik`, and its test's, keep the promised 1e-8, by one more evaluation where they are near zero. If that is refused, there is no `loglik` or `aic` (NaN in Python, `NA` in R).
  A fit whose best variance is out of range fails, where it ended with a meaningless or unreadable result.
- The far field gave a weak field, or a weak second field, an information that was far too large, and so standard errors that were too small.
- Under REML, the far field gave standard errors up to ten times too small, and the fit stopped early. That was the default from about 15,000 sites: fit such data again.
- The command line, Python and R read a file by [one set of rules](../../docs/data.md). Cut-off files, stray quotes, trailing commas, a mistake among numbers and labels that are not UTF-8
  are read rightly or refused. Labels such as `2021.1` and `2021.10`, and long serial numbers, stay apart. Parquet's decimals are numbers, its text is text, and `--keep` writes its bytes and UUIDs.
  The API refuses labels that it would merge, in files that are uploaded from now on. Dates are times everywhere. R takes a file's column `z` as the third coordinate, as the others do, and refuses to guess between `x,y` and `lon,lat`.
- New sites are read as the data was: a factor's codes of any type, named coordinates, rasters in degrees, points for a model in three dimensions, and trends in projected coordinates.
  Terms such as `I(h > median(h))` no longer slip through. Python's arrays of covariates follow the formula's order. R refuses latitude before longitude, and angles that are not degrees.
- Python drops a raster's empty cells and unpacks its values however it was opened, and takes masked cells for gaps. Narrow integers no longer overflow in a formula.
  Regions are matched with a raster's cells, and an uneven raster is no longer misplaced in a GeoTIFF.
  R no longer swaps or misplaces the axes of a NetCDF file, nor takes a raster with no coordinate system to be in degrees.
- R no longer mirrors a NetCDF file whose axes run downwards: predict again if you used one. NetCDF's invalid and unwritten cells, and those under a GeoTIFF's mask, are empty. Rotated rasters are refused.
  Python finds a NetCDF file's coordinate system however xarray opened it.
- New sites get the data's time zone, and in R its units and the constants that its formula had. Parquet's numbers match labels by value.
  A covariate with many cells like `1,5` or `15%` is refused unless it is declared a factor, and so is a sum of truth values in a Python formula.
- Python and R raise `inaccurate`, where they returned minus infinity for a finite log-likelihood.
- `--no-intercept` gives each level of the first factor a coefficient. `predict --json` has `null` for a row that was dropped.
- R's `anova`, `summary`, `drop1` and `confint` allow for the covariance being estimated. In small surveys and on weak fields they found effects in up to a quarter of flat datasets.
- Python's `validate(groups="station")` and R's `plot` of a validation work.
- The report of an evaluation that began again after the whole cluster had stopped now shows the loss and the further attempt.
- One task with very large tiles could hold a worker for half a minute after its fit was cancelled.
- Evaluations in tiles of a few sites were admitted, and then stopped for want of memory.
- An evaluation that outgrew a few nodes could be refused as `too_large` without having been tried on all of them.
- A node with thousands of datasets took far more than its `--memory` at every start.
- Maps on many threads, and layers of sites, could take a node beyond its `--memory`, and get another analyst's evaluation refused.
- Uploading and deleting datasets filled every voter's memory for good.
- A node whose `--memory` was more than its machine or cgroup has could pass that limit before it stopped an evaluation.
- The command line, Python and R time a request by its silence, and wait for a node that is at work on it. So a slow link fetches a map, a fit of many millions of rows opens,
  a command outlives Ctrl-Z, and a backup moves on from a silent node.
- `cholla fits follow` and other commands passed a terminal's escapes in a column's name on to the terminal.
- Malformed requests could get healthy nodes counted as lost, or take a node far beyond its `--memory`.
- One analyst's `optimize.data` could break `cholla status`, `fits` and `backup` for the operator, or fill a node's memory. It may now be nested 32 deep. Deeper ones that are saved already are listed.
- One idempotency key could cancel two different fits or evaluations. The second is now a `conflict`.
- `cholla restore --data` into an existing folder left everything readable by all. `cholla up --dir` trusted a `secret` or `token` that another user had put there.
- Python and R, given only `https://` servers, could fail over to an `http://` node and send it their token.
- A revoked token could finish a request that it had begun, and so issue a new one, or get later results from a long poll.
- Someone without the secret could listen on a dead node's port and become an operator. All traffic between nodes is now under TLS, and `--tls-between-nodes` does nothing. A seed must be named by an address that it advertises or listens on.
- Two `cholla up` at once, or a `cholla restore` or `cholla up` that was refused, could leave a folder whose cluster did not start again.
- A command whose standard output was on a full disk ended with status 0. It now fails, and puts the result on standard error or in a temporary file.
- A piece of a damaged dataset or map could be downloaded with status 200, and a large one could not be downloaded through a node without a copy.
- Near the quota, uploading a damaged dataset again was acknowledged and stored nothing. It now repairs the dataset.
- `cholla leave` and SIGTERM could end a node with status 0 while it had the only ledger, a vote that was needed, or a dataset's last copies. Status 0 now means
  that its folder can be destroyed. `cholla leave` is refused unless two nodes stay.
- A fit of more than two million rows could call a rare level or indicator collinear, and be refused.
- A lost node could change the last digits of a fit's later evaluations, and those of an evaluation whose repair ran out of memory.
- A new site that was listed twice could get slightly different draws in its two rows. They are now equal.
- A map of up to 4,096 sites could have variances that were slightly too small, if the multiscale method gave way to the whole factor.
- An evaluation on several nodes could hang for ever near its end, with many covariates or probes, or after a lost node. Messages of any size now go in pieces. An evaluation
  whose nodes are all idle with nothing on its way is started again, and the third time fails with its reason.
- A map with many covariates, or a gradient, could keep a node from sending heartbeats, so that sound nodes were evicted.
- A slow link no longer fills with repeated copies of the same tiles.
- The order of the rows could move the least range that a fit tries, and with it a test's statistic.
- R's `anova` and `summary` give no p-value for a smooth trend in data that spans few ranges, and say why. It was too small.
- An evaluation whose tiles do not fit a small `--receive-budget` runs on one node, where it was refused.
- A node whose disk hangs or is full, or that keeps dying, no longer holds up or refuses an evaluation that the other nodes can do.
- An anisotropic fit in three dimensions or on the globe converges when its maximum is at isotropy itself.
- A small anisotropic fit could stop on a lesser peak, depending on the order of the rows. It now surveys the angles, and warns where that may not be enough.
- Nodes with different kinds of CPU could disagree on an evaluation's probes, which then failed as `internal`.
- A backup no longer fails when a dataset is deleted meanwhile. A cancelled map no longer leaves its file on the quota, and new sites cannot be
  deleted under a prediction. `predict` takes 4,096 sites with any number of covariates.
- During an upgrade, refusals name the two builds, and no longer advise `cholla recover`.
- **Map variances were too large where many noisy rows lie close together,** as at stations and on tracks: by 23% at the median in one case,
  and several times over at worst. They are now within 1% at every site, or a warning says at how many they may not be, and by how much.
- **Conditional draws, and so the standard errors of regions, were biased on survey lines, tracks and clusters**, by up to a factor of two. Make them
  again. A seed now gives other draws, also with `simulate --like`. Draws take a sixth of the memory, and a prediction has `warnings` if they fail a check.
- A damaged or missing copy of a dataset or a map was replaced only when its node restarted. It is now replaced when any node reads it, and
  a background scrub finds the rest. `copies` counts only sound ones, and the metrics show the others.
- **With `--replicate`, a new site outside the data could send other sites' predictions to the wrong replicate.** Make such maps again.
- **An anisotropic model in `lon,lat` could depend on the order of the rows, and each fold of a validation had another centre.** The centre is now
  saved with the fit, and `--centre` (`centre` in the API, Python and R) sets it. Data with no centre, such as a global grid, is refused without one.
- **`--time day` hid the user's own column `time`** from `--noise` and `--replicate`.
- `--fit` keeps the replicates, the noise and the coordinates of a fit, also of one that was detached or started over HTTP.
- Labels of 16 digits or more no longer merge replicates in folds, at new sites or in R. A fold may hold out a whole replicate.
- Python's `load` no longer turns a factor with numbered levels into a numeric covariate. Python and R refuse to predict with a term such as
  `I(x - mean(x))`, which they used to centre again on the new sites. Both refuse numbers as times where the data has dates, and the reverse.
- With a mean, no nugget, and two sites about 1e-19 of a range apart, the error could exceed `error_bound`. In the cases found it was below 1e-12.
- `gradient_error_bound` uses a proved error for the entries of a derivative, in place of a fitted one. It is wider for matrices so ill-conditioned that the
  log-likelihood's rounding is measured again, since the gradient's is not.
- A fit that Python saved and loaded forgot which rows were dropped, so `validate(groups=table[...])` put rows in the wrong groups. Save such fits again.
- A test warns if its hypothesis drives a range on to a bound of the search, where the p-value could be far too small.
- Python's folds added a covariate named `(noise)` to their variances.
- A validation of `x,y,z` data had two columns `z`. Python's `scores()` failed, and R's `rows$z` was the coordinate, which is now `(z)`.
- `--test ratio=1` rejected true isotropy four times too often. It now has two degrees of freedom. [Other tests](../../docs/models.md#tests-and-intervals)
  say when their p-value is only an upper bound, and one with no known distribution, such as `variance2=0`, is refused. R's `anova` does likewise,
  and gives no p-value for fits that are not nested. The intervals of `ratio` and `angle` allow for isotropy.
- A fit that started at `ratio=1` stayed there, and said that it had converged.
- R's `confint` could give a negative variance or range, or a ratio above 1.
- Python's `save` kept only the last time or replicate of a grid, and left draws out of rasters and GeoPackages. Python and R now keep every layer,
  and their tables of predictions have the times and replicates.
- `cholla predict --out x.tif` wrote CSV under that name. Every command now refuses a name that promises another format, and gzips a `.csv.gz`.
- A bit that flipped in the check's solution, after the products had read it, could give a wrong answer. The attempt is now repeated.
