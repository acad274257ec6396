# The bugs found since 04f2766, and what their fixes cost

Each bug has a short file of its own, [listed below](#every-bug). Those that are still open, wholly or in part, are under [known issues](../../README.md#known-issues).
A file tells of its bug as it stood then, so an older one may call a case open that has since been mended. [`open.txt`](../../tests/bugs/open.txt) has the cases that fail today.
*The audit of 04f2766* is the search of that commit by testers and reviewers who had written none of it.

## What the fixes cost

Every file ends with its own costs, in full. A fix that is not named here cost nothing, or little: a field, a few bytes, a sync, or another pass over its input.

| Kind | Cost |
|---|---|
| Speed: evaluations | On a gang the whole factor [moves 5 to 40% more bytes](../bugs/gang-bits.md), and takes about a sixth longer. Traffic between nodes is [under TLS](../bugs/borrowed-proof.md), at about a core-second a gigabyte. A slow node has [four neighbours to relieve it](../bugs/borrowers-hold-too-much.md), and not six. The pilot is slower [on unlike CPUs](../bugs/unlike-pilots.md) |
| Speed: gradients | [Up to 20% longer, or 60% by the whole factor](../bugs/flipped-bit-in-a-node.md), and [30% more on few sites](../bugs/scattered-information.md). More work [below 1,200 sites](../bugs/gradient-without-a-margin.md), for a [weak](../bugs/weak-field-information.md) or [faint](../bugs/derivatives-below-rounding.md) field, and for a [very long one](../bugs/reml-gradient-of-a-long-field.md) |
| Speed: fits | A [survey](../bugs/lesser-peaks.md) comes first, of 0.3 to 3.5 core-seconds for a plain model and up to ten times that for a richer one, with [one more climb](../bugs/dip-in-the-smoothness.md) on small data. A faint field takes dozens of evaluations, and a [weak anisotropic one](../bugs/narrow-peaks.md) 60% longer. A fit that [stalls](../bugs/empty-promise.md), [follows a ridge](../bugs/bent-ridge.md) or [gives up](../bugs/endless-range.md) takes more, and one [near a log-likelihood of zero](../bugs/fit-loglik.md) takes one more. A [tiny nugget](../bugs/refused-points.md) takes double-double |
| Speed: inference | Small fits' intervals take [55% more evaluations](../bugs/intervals-on-a-plateau.md) and [further surveys](../bugs/short-intervals.md), and observed errors [twice the evaluations](../bugs/observed-errors-on-a-ridge.md). R's `confint` and `anova` [run the fit again](../bugs/r-covariance-inference.md), and so need a cluster |
| Speed: maps | [Regressions](../bugs/flipped-bit-in-a-node.md) and [draws](../bugs/flipped-mean-of-a-map.md) are worked out twice, which added about 30% to one map. Draws are slower for [seams](../bugs/seams-in-draws.md), [volumes](../bugs/smooth-draws-in-a-volume.md), [memory](../bugs/draws-outgrow-a-node.md) and in [`cholla simulate`](../bugs/simulate-smooth-fields.md). [Tiny variances](../bugs/small-swept-variances.md) take a second attempt, and [very smooth data](../bugs/large-smooth-maps.md) an evaluation for every 4,096 sites |
| Speed: small nodes | They run fewer [gradients](../bugs/small-gradients-side-by-side.md), [predictions](../bugs/memory-within-a-task.md) and [searches](../bugs/threads-in-huge-pages.md) at once. A [long preparation](../bugs/slow-files.md) can take three times its work, and a [small evaluation](../bugs/small-lane.md) can wait for its owner's large one. A small [receive budget](../bugs/small-receive-budget.md) means one node |
| Speed: refusals | Some come an attempt later: for [memory](../bugs/demand-doubled-past-the-cluster.md), a [singular matrix](../bugs/last-resort-skipped.md), [repeated rows](../bugs/repeats-with-replicates.md) or a [repair](../bugs/a-repair-starts-over-differently.md) |
| Speed: clients and disks | The clients [read CSV more slowly](../bugs/three-readers.md), read some [rasters](../bugs/sound-rasters-refused.md) and [points](../bugs/zones-of-points.md) twice, and [upload a file again](../bugs/clients-leave-things-behind.md) for each call. A download [takes a round trip for each part](../bugs/damaged-download.md) through a node without a copy. A cluster of one [syncs twice](../bugs/flipped-bit-in-the-ledger.md) |
| Power | With a [trend](../bugs/absorbed-field.md), a [faint field](../bugs/doubtful-fields.md) or a [poorly known anisotropy](../bugs/chance-anisotropy.md), intervals are wider and p-values larger. A long range often has no upper end. R's tests of [the mean](../bugs/flat-mean.md), [regions, stations](../bugs/patches-in-a-weak-field.md) and [days](../bugs/days-and-strips.md) are far below their level, and often give no p-value |
| Capacity | **Three nodes or more accept only what they could hold [without the largest](../bugs/spare-node.md).** 800,000 sites need six nodes of 3.5 GiB, and not five. Three can fit 360,000 sites, and not 540,000. [Older fits](../bugs/false-spare.md) keep no spare, and wait if that node is lost |
| Capacity | A connection between nodes takes [44 KiB](../bugs/borrowed-proof.md) in place of 18, and an idle node [3 MiB more](../bugs/long-bodies.md). All double reserves [up to 3.5% more](../bugs/tiny-tiles.md), so an upgrade [can fail unfinished work that only just fitted](../bugs/upgrade-at-the-limit.md). The smoothest draws need [330 MiB on each node](../bugs/largest-blocks-outgrow-a-node.md), and [ask for it](../bugs/draws-on-a-small-member.md). An [overstated `--memory`](../bugs/overstated-memory.md) no longer counts |
| Capacity | A map is refused if it [might exceed the quota](../bugs/quotas-refuse-accepted-work.md), by a bound about a quarter above its usual size. A backup needs room for [a second ledger](../bugs/converted-backup.md), and an upload that repairs a dataset for [its file](../bugs/upload-near-the-quota.md) |
| Availability: quorum | With [two disks of three](../bugs/former-voters.md) or [three of five](../bugs/suspended-voters.md) lost at once, the cluster waits for `cholla recover`. That may be [needed twice](../bugs/recovery-from-a-lagging-disk.md), and [work begins 4 s later](../bugs/unheard-survivor.md). A [sole voter](../bugs/old-sole-voter.md) waits for its other seeds, and for [their names](../bugs/lost-seed-name.md). An [unreadable disk](../bugs/unreadable-disk.md) counts as the one faulty disk. A disk call of [over 15 s](../bugs/hung-voter.md) costs an election or a change of voters |
| Availability: members | A cluster that is started by hand needs [the file `found`](../bugs/second-founding.md), once. It [cannot shrink below two nodes](../bugs/leave.md), and a voter with no successor [takes 4 s longer to leave](../bugs/slow-sigterm.md). An empty node waits for all its seeds before it [joins a restored cluster](../bugs/restore-drill.md) that has others, and an abandoned original can halt its successor, as can [an abandoned restore](../bugs/restored-on-every-seed.md). Slurm [leaves out a seed](../bugs/slurm-start.md) that takes over half a minute |
| Availability: addresses | A voter that advertises [an address which every machine has](../bugs/address-of-another-node.md), such as 127.0.1.1, loses its vote. Unless that is mended before the upgrade, a cluster of three needs `cholla recover`. It also waits for a voter whose address changed while all were stopped. A seed cannot be named by [a forwarded port](../bugs/borrowed-proof.md) |
| Availability: work | An evaluation is `unavailable` after [eight restarts](../bugs/endless-restarts.md) for dead nodes, or [ten minutes](../bugs/spare-node.md) without nodes that it needs. A [sick](../bugs/sick-nodes.md) or [cut-off](../bugs/cut-off-from-holders.md) node leaves its gangs. One of [two tries of an upload](../bugs/two-tries-charged.md) may get a 503. A download [ends without a quorum](../bugs/revoked-token.md). A run [keeps its memory](../bugs/map-in-an-outage.md) through an outage, and on a slow node it [lasts longer](../bugs/pause-charged.md) before a quota stops it |
| Availability: clients | They take longer to give up on a [silent node](../bugs/timeouts-counted-total-time.md), a [lost cluster](../bugs/sessions-forget.md) or a [large upload](../bugs/slow-copies-condemned.md), as nodes do on a [slow holder](../bugs/slow-chunks.md). Given `https://`, they [fail over to fewer nodes](../bugs/token-in-the-clear.md) |
| Answers | A [fit](../bugs/fit-loglik.md), [map](../bugs/map-near-zero.md), [prediction](../bugs/short-prediction-near-zero.md) or [draw](../bugs/large-smooth-maps.md) may have no `loglik`. The information [may be withheld](../bugs/derivatives-below-rounding.md), also [for small values](../bugs/information-withheld-for-large-values.md) or [the nugget](../bugs/nuggets-information-used-up.md), and an interval's end [may be null](../bugs/intervals-on-a-plateau.md). The smoothest draws [may be refused](../bugs/smooth-draws-in-a-volume.md). The clients [raise `inaccurate`](../bugs/minus-infinity.md) where they gave minus infinity |
| Answers | A seed gives [other draws](../bugs/seams-in-draws.md). Last digits differ from earlier releases' in [gradients](../bugs/flipped-bit-in-an-answer.md), [leave-one-out](../bugs/mean-of-a-nearly-lone-row.md), and with [merged](../bugs/deviations-that-the-mean-uses-up.md) or [flagged](../bugs/fewer-sound-rows-than-terms.md) rows. From 20,000 sites they also [depend on a fit's earlier points](../decisions/experience.md), which came with work on speed and not with a fix |
| Answers: clients | Coordinates named `y, x` are [refused against a geometry](../bugs/north-first.md). Some [sound layers](../bugs/stale-marks.md) that their file cannot vouch for are refused. An unpickled estimator [must be given its cluster](../bugs/token-in-an-estimator.md) before another fit. An earlier fit of [Parquet durations](../bugs/parquet-durations.md) may have to be made again |
| API | Unsuitable options may fail a fit, in place of a 400, on a [full](../bugs/search-on-a-full-node.md) or [small](../bugs/small-driver.md) node, or on [millions of rows](../bugs/rare-level-in-a-sample.md). A refused [deletion](../bugs/late-copies.md) needs a new key, and so does a [token after a restore](../bugs/repeats-of-operators-requests.md). [`optimize.data`](../bugs/fit-data.md) may be 32 deep. What a command makes for one call is [deleted afterwards](../bugs/clients-leave-things-behind.md). `saved_twice` is [false more often](../bugs/saved-twice-too-soon.md). Two users [cannot share a `--dir`](../bugs/open-folders.md) |
| Input | A [Z that varies](../bugs/heights-of-points.md) is a third coordinate, and [`lon` and `lat`](../bugs/estimator-on-large-data.md) are degrees to scikit-learn. Some sound input is refused, with advice: [rasters](../bugs/rasters-computed-on.md) [that were computed on](../bugs/sound-rasters-refused.md), [added layers](../bugs/bands.md), [unknown systems](../bugs/netcdf-systems.md), [mixed units](../bugs/units-of-new-coordinates.md), [series](../bugs/series-of-labels.md), [labels](../bugs/new-sites-again.md), [formulas](../bugs/integers-spelt-as-doubles.md), [replicates](../bugs/small-misreadings.md) and [pictures of several layers](../bugs/picture-of-layers.md). R reads NetCDF [with ncdf4](../bugs/arrays.md), and [holds every layer](../bugs/mirrored-netcdf.md) |
| Format | The ledger's format is 13, where it was 10. Older folders and backups open, but an older program refuses a newer folder. It has new commands and fields for [tickets](../bugs/late-copies.md), [loans](../bugs/clients-leave-things-behind.md), [keys](../bugs/idempotency-keys-in-memory.md), [tokens](../bugs/revoked-token.md), [deletions](../bugs/deleted-datasets-stay-in-the-ledger.md), [lineages](../bugs/old-sole-voter.md), [spares](../bugs/spare-node.md), [leaving](../bugs/leave.md), [quotas](../bugs/operators-optimizers.md), [reports](../bugs/unreported-restart.md) and more. After a restore, [ids have 16 digits](../bugs/repeated-ids.md) |
| Format | Fits that the clients save have more fields, so [an earlier client may not load them](../bugs/cells-and-formulas-misread.md). [A few earlier fits](../bugs/integers-and-earlier-fits.md) must be made again before they predict, and one from R may [hold a token](../bugs/token-in-a-call.md) |
| Protocol | Nodes speak another protocol: [always TLS](../bugs/borrowed-proof.md), [parcels in pieces](../bugs/long-messages.md), [receipts](../bugs/repeated-tiles.md), and new fields in [greetings](../bugs/restore-drill.md), [heartbeats](../bugs/sick-nodes.md), [votes](../bugs/former-voters.md) and [sums](../bugs/flipped-bit-in-a-node.md). They had to be of one build already. HTTP has the new route [`/v1/loans`](../bugs/clients-leave-things-behind.md) |

## The main benchmark, before and after

`bench/institute.py --seed 61207 --nodes 16 --check-seconds 0`, with one script for both programs. They took turns on a quiet machine of 32 cores. These are all the runs of that comparison.

| | 04f2766 | d533f34 |
|---|---|---|
| Evaluations an hour | 3,991; 4,811; 5,067 | 37,241; 39,007; 36,506 |
| Answers in the 130 s by the multiscale method | 155; 185; 191 | 181; 194; 169 |
| The same by the whole factor | none | 1,175; 1,227; 1,161 |
| The analysts' geometric mean, an hour | 201; 240; 248 | 676; 742; 655 |
| Slowest evaluation, s | unfinished after 183, each time | 94; 48; 49 |
| Moved, GB | 4.6; 5.2; 5.4 | 45.3; 49.0; 46.1 |
| Peak on a node, GB | 3.9; 3.8; 3.9 | 2.0; 2.1; 1.9 |

**The gain is not from the fixes.** It is in the third row, most likely from [merging repeated sites](../../docs/models.md#repeated-sites), which came between the two commits. The second row is the fairer one:
the median is 2% lower, and the ranges overlap. The first run of 04f2766 also drew the data. No answer was wrong, but few of the third row had a second opinion. This is one seed, and it times evaluations,
so it does not show what a fit's survey costs. The few fixes after d533f34 were not timed.

An earlier comparison of the same kind gave 4,632, 5,152 and 4,882 an hour for 04f2766, and 37,733, 39,737 and 41,245 for b036878.

## The cases before any fix

The 111 cases that were found at 04f2766 were first run on 1285c34, the commit that the fixes began from. [96 showed their bug](results/cases-before-the-fixes.txt). Of the others:

| Case | Why it did not |
|---|---|
| the four about one large known noise; `an_isotropic_solid_*`; `the_order_of_the_rows_*` | 1285c34 had mended them |
| `anova_rejects_*` | 1285c34 withheld the p-value of a smooth trend. Weak fields were [still wrong](../bugs/flat-mean.md) |
| `a_gradient_with_many_covariates_*`, `a_second_pass_*`, `a_gradients_verdict_*` | They no longer reached their causes, which were still there. They have been changed so that they do |
| `one_loss_hangs_*` | Likewise, but no short case can. [Smaller tests](../bugs/long-messages.md) have replaced it |
| `a_flipped_bit_*`, `one_task_holds_*`, `deleted_datasets_*` | Timing decides. All three showed their bug in another run on that commit |
| `a_fit_of_many_sites_*` | The machine opened the fit within the time that was allowed. [Another test](../bugs/timeouts-counted-total-time.md) has a node that is slower |

## Every bug

### Lost data

- [Nodes left with the only copies of acknowledged files](../bugs/files-not-kept.md)
- [A node was ready before the copies were made](../bugs/ready-before-its-copies.md)
- [The ledger trusted the ids of disks](../bugs/disks-ids-trusted.md)
- [Full disks stopped the cluster for good](../bugs/all-disks-full.md)
- [An upload's id was given out again](../bugs/uploads-id-again.md)
- [Copies went to every node, or missed those with room](../bugs/copies-misplaced.md)
- [A former voter kept deleted fits](../bugs/former-voters-log.md)
- [Temporary datasets went too soon, or never](../bugs/temporary-datasets.md)
- [Three things were kept that no quota allowed, or that nobody wanted](../bugs/quota-and-loans-leak.md)
- [Backup and restore mishandled their folders](../bugs/backups-folders.md)
- [A snapshot that changed in memory could spread to other voters](../bugs/unchecked-snapshot.md)
- [A recovery erased files that had survived](../bugs/recovery-erases-files.md)
- [Commands destroyed files that they were not told to](../bugs/commands-destroy-other-files.md)
- [One old disk erased the saved results on every node](../bugs/old-sole-voter.md)
- [Former voters brought an old ledger back (open in part)](../bugs/former-voters.md)
- [One empty disk founded a second cluster](../bugs/second-founding.md)
- [`cholla recover` threw away results that a survivor had](../bugs/recovery-from-a-lagging-disk.md)
- [A node left before it had handed over](../bugs/leave.md)
- [Ids were given out again after a restore](../bugs/repeated-ids.md)
- [A flipped bit in the ledger's file changed or dropped a result](../bugs/flipped-bit-in-the-ledger.md)
- [A damaged piece was downloaded as sound, and a large map not at all](../bugs/damaged-download.md)
- [An upload near the quota was acknowledged, and not stored](../bugs/upload-near-the-quota.md)
- [A result that could not be written was reported as success](../bugs/unwritten-result.md)
- [A rolling restart stopped the cluster for good](../bugs/retired-leader.md)
- [A seed that once ran alone halted the sound cluster](../bugs/stray-seed.md)
- [One disk that could not be opened kept the cluster down](../bugs/unreadable-disk.md)
- [`ports.json` was spoilt by a command that failed](../bugs/spoilt-ports.md)
- [Two suspended voters brought an old ledger back](../bugs/suspended-voters.md)
- [A restored copy took a node of the real cluster](../bugs/restore-drill.md)
- [A recovery went on without a survivor that had more](../bugs/unheard-survivor.md)
- [A worker of a lost recovery took the last log away](../bugs/rival-recoveries.md)
- [A wiped voter followed a refused recovery](../bugs/wiped-voter-follows-a-refused-recovery.md)
- [A lagging voter followed a refused recovery](../bugs/lagging-voter-follows-a-refused-recovery.md)
- [A recovery forgot a longer log that it had heard of](../bugs/objection-forgotten.md)
- [A recovery named the shorter of two longer logs](../bugs/advice-names-a-shorter-log.md)
- [A voter that had turned back could not be recovered](../bugs/no-log-after-turning-back.md)
- [Sound voters advised moving their own folders away](../bugs/advice-to-give-up-sound-logs.md)
- [`cholla up` never formed without its `ports.json`](../bugs/lost-file-of-ports.md)
- [A recovery from a deposed leader erased last copies](../bugs/deposed-leaders-dates.md)
- [A ledger that had to be made on a full disk](../bugs/new-ledger-on-a-full-disk.md)
- [An old copy beside a second bad disk denied results](../bugs/two-bad-disks.md)
- [A refusal that was not recorded was given as final](../bugs/unrecorded-refusals.md)
- [After an hour, a full replacement was ready without a file's second copy](../bugs/ready-after-an-hour.md)
- [A failed first start made a new folder pass for a kept one](../bugs/failed-first-start.md)
- [A killed first start spoilt a cluster of one](../bugs/killed-first-start.md)
- [Full disks stop a cluster that has no reserve](../bugs/full-disks-without-a-reserve.md)
- [An accepted map failed, a download ended short, and other suspicions about files](../bugs/suspicions-about-files.md)
- [A cluster that had just grown said that all was saved twice](../bugs/saved-twice-too-soon.md)
- [Handing over many datasets took quadratic time](../bugs/many-fetches.md)
- [The backup for going back was converted](../bugs/converted-backup.md)
- [A restored or recovered cluster never started on a host with two addresses](../bugs/restore-address.md)
- [No node could start once a seed's name was gone](../bugs/lost-seed-name.md)
- [A voter whose disk hung kept its seat, and a leader its office](../bugs/hung-voter.md)
- [A slow shutdown by SIGTERM left two voters](../bugs/slow-sigterm.md)
- [One node's answers counted as two votes](../bugs/address-of-another-node.md)
- [A call that had been answered was obeyed again, late](../bugs/late-copies.md)
- [A backup that was restored on every seed made clusters that served side by side (the fix has open bugs)](../bugs/restored-on-every-seed.md)
- [Voters that move in quick turns stopped the cluster](../bugs/moved-voters.md)

### Access

- [A stranger on a dead node's port became an operator](../bugs/borrowed-proof.md)
- [A revoked token went on acting](../bugs/revoked-token.md)
- [A restore revives a token that was revoked after the backup](../bugs/token-revived-by-a-restore.md)
- [Clients given `https://` sent their token in the clear](../bugs/token-in-the-clear.md)
- [An operator's key gave an analyst a token, and a dismissal had no key](../bugs/keys-of-operators.md)
- [One idempotency key cancelled two fits](../bugs/keys-of-cancellations.md)
- [A folder that existed already was taken to be private](../bugs/open-folders.md)
- [Long bodies silenced a node, and took memory that nobody had reserved](../bugs/long-bodies.md)
- [`optimize.data` broke listings and filled a node](../bugs/fit-data.md)
- [A column's name could command the operator's terminal](../bugs/terminal-escapes.md)
- [An R fit could hold the token](../bugs/token-in-a-call.md)
- [Two of an operator's requests went wrong when they were repeated](../bugs/repeats-of-operators-requests.md)
- [A pickled estimator held the cluster's token](../bugs/token-in-an-estimator.md)
- [A column that was given twice, and an analyst named `..`](../bugs/odd-names-in-requests.md)

### Numbers

- [A bit that flipped in a running node gave a wrong log-likelihood](../bugs/flipped-bit-in-a-node.md)
- [Standard errors under REML were far too small with the far field](../bugs/reml-standard-errors.md)
- [The far field gave a weak field an information that was far too large](../bugs/weak-field-information.md)
- [Under REML, a field of very long range had too much information](../bugs/reml-landmarks.md)
- [One row with a large known noise spoiled everything else](../bugs/large-known-noise.md)
- [A fit's own log-likelihood broke the promised 1e-8](../bugs/fit-loglik.md)
- [An answer's last bits depended on the gang's width](../bugs/gang-bits.md)
- [A lost node changed the bits of a fit's later evaluations](../bugs/advice-from-counters.md)
- [A repair that ran out of memory started over with another factor](../bugs/a-repair-starts-over-differently.md)
- [Draws had seams between groups of new sites](../bugs/seams-in-draws.md)
- [Draws of a very smooth field in a volume could have a spread that was 1% off](../bugs/smooth-draws-in-a-volume.md)
- [Small variances by the whole factor were far off](../bugs/small-swept-variances.md)
- [`cholla simulate --sites` did not draw a smooth field from the model](../bugs/simulate-smooth-fields.md)
- [A map was refused for its log-likelihood](../bugs/map-near-zero.md)
- [From 6,000 sites the last resort was skipped](../bugs/last-resort-skipped.md)
- [Rows less than 1e-150 ranges apart got a wrong covariance](../bugs/tiny-distances.md)
- [Tiny values were blamed on the hardware](../bugs/tiny-values.md)
- [A fit in extreme units had a bad start](../bugs/warm-start-in-extreme-units.md)
- [Under REML, the gradient by a field of very long range was far off](../bugs/reml-gradient-of-a-long-field.md)
- [The gradient and the standard errors of a field that is lost in rounding were wrong](../bugs/derivatives-below-rounding.md)
- [A mean was refused if a term rested on flagged rows (open beyond 1e80)](../bugs/fewer-sound-rows-than-terms.md)
- [A bit that flipped in a map's fitted mean gave wrong means](../bugs/flipped-mean-of-a-map.md)
- [Under REML, repeated rows with unequal known noise could make the nugget's standard error far too small](../bugs/deviations-that-the-mean-uses-up.md)
- [Expected standard errors scattered (mended, but for one evaluation of a large weak field)](../bugs/scattered-information.md)
- [A sound information was withheld when the values were far beyond the model's scale](../bugs/information-withheld-for-large-values.md)
- [A gradient on few sites missed its aim](../bugs/gradient-without-a-margin.md)
- [Huge effects took a gradient beyond its bound](../bugs/rounding-of-a-gradients-sums.md)
- [Leave-one-out gave an infinite variance in place of a huge one](../bugs/huge-variance-left-out.md)
- [A short prediction was refused for its log-likelihood](../bugs/short-prediction-near-zero.md)
- [Repeated rows with replicates and no nugget were refused as too large](../bugs/singular-rows-called-too-large.md)
- [Leave-one-out's `inf` was silent for a fill value in a covariate](../bugs/fill-value-left-out.md)
- [A bit that flipped in an answer, or in a gradient's partial sums, was not caught (open in part)](../bugs/flipped-bit-in-an-answer.md)
- [A lost information was given if the mean explained the values](../bugs/information-of-explained-values.md)
- [Leave-one-out's mean was far off just short of a lone row](../bugs/mean-of-a-nearly-lone-row.md)
- [Under REML with merged rows, a lost information on the nugget was given](../bugs/nuggets-information-used-up.md)
- [One full disk changed the last digits of a fit's later evaluations](../bugs/predictors-on-a-full-disk.md)

### Fits and tests

- [A plane with a little noise was fitted as pure noise (open in part)](../bugs/refused-points.md)
- [Fits that stopped below the maximum and said `converged`](../bugs/lesser-peaks.md)
- [True isotropy was rejected in up to half of small surveys](../bugs/chance-anisotropy.md)
- [With a trend in the mean, 95% intervals of the range missed in a third of datasets or more](../bugs/absorbed-field.md)
- [A peak of chance got a narrow interval](../bugs/doubtful-fields.md)
- [Profile intervals that stopped short, or admitted rejected isotropy](../bugs/short-intervals.md)
- [R found effects in flat data](../bugs/flat-mean.md)
- [R's own tests and intervals of the covariance were wrong](../bugs/r-covariance-inference.md)
- [A fit that stalled did not converge, and then said `converged` too soon](../bugs/empty-promise.md)
- [A rare level got a fit of millions of rows refused](../bugs/rare-level-in-a-sample.md)
- [A fit missed a narrow peak in the angle (mended, but for the ratio's bound)](../bugs/narrow-peaks.md)
- [R found effects of patches, regions, days and stations in flat data](../bugs/patches-in-a-weak-field.md)
- [A fit of a strong trend does not converge (open)](../bugs/endless-range.md)
- [A fit at isotropy tried one point five times, and gave up](../bugs/repeated-step-at-the-tip.md)
- [R found effects of days in a spacetime model, and of strips under anisotropy](../bugs/days-and-strips.md)
- [Profile intervals that ended on a plateau](../bugs/intervals-on-a-plateau.md)
- [Observed standard errors were too small on a flat ridge](../bugs/observed-errors-on-a-ridge.md)
- [A shallow dip in the smoothness hid a higher peak](../bugs/dip-in-the-smoothness.md)
- [Newton's method gave up on a ridge that bends](../bugs/bent-ridge.md)
- [A ratio on its bound had a tiny standard error, and the angle had none](../bugs/error-of-a-ratio-on-its-bound.md)
- [The least range hid the maximum of a nested model in space and time](../bugs/least-range-in-spacetime.md)
- [A fit ended on the least smoothness, below a higher point](../bugs/least-smoothness.md)
- [A test of `nugget=0` was withheld](../bugs/hypothesis-out-of-reach.md)
- [A weak panel converged on a very rough field, below a smooth one](../bugs/rough-peak-of-a-panel.md)

### Files and formulas

- [One file meant three things](../bugs/three-readers.md)
- [New sites were not read as the data was](../bugs/new-sites.md)
- [More that new sites did not learn from the data](../bugs/new-sites-again.md)
- [Arrays lost their meaning](../bugs/arrays.md)
- [Rasters were mirrored, or their empty cells fitted](../bugs/mirrored-netcdf.md)
- [Integers in formulas, earlier fits, and maps that are read back](../bugs/integers-and-earlier-fits.md)
- [Minus infinity for a finite log-likelihood](../bugs/minus-infinity.md)
- [`--no-intercept` pinned a factor's first level to zero](../bugs/no-intercept.md)
- [Two plain calls on a validation failed](../bugs/validation-calls.md)
- [`cholla simulate --like --json` advised a flag that it refuses](../bugs/advice-of-simulate.md)
- [R misread the moments of points in files](../bugs/zones-of-points.md)
- [A raster was scaled twice, or its invalid cells fitted](../bugs/rasters-computed-on.md)
- [A series of labels was matched with the wrong rows](../bugs/series-of-labels.md)
- [NetCDF cells were misplaced, and a map was upside down](../bugs/netcdf-systems.md)
- [The Z of points was ignored, and Python refused its own maps](../bugs/heights-of-points.md)
- [Python spelt an integer as `2.0`](../bugs/integers-spelt-as-doubles.md)
- [R ignored the units of new sites' coordinates](../bugs/units-of-new-coordinates.md)
- [Among threads, a new level was taken for the first](../bugs/new-level-among-threads.md)
- [A picture hid all times but one](../bugs/picture-of-layers.md)
- [One input meant two things, or a sound one was refused](../bugs/small-misreadings.md)
- [A fold with a whole level failed the validation](../bugs/fold-with-a-whole-level.md)
- [Large maps and draws of very smooth data were refused](../bugs/large-smooth-maps.md)
- [The scikit-learn estimator refused large data](../bugs/estimator-on-large-data.md)
- [More files and formulas that the clients misread in silence](../bugs/cells-and-formulas-misread.md)
- [The clients' checks of rasters and formulas refused sound input, and missed some that was not](../bugs/sound-rasters-refused.md)
- [Python could not tell a dataset's bands from the layers that were added to it](../bugs/bands.md)
- [Coordinates named `y, x` mirrored a map (open in part)](../bugs/north-first.md)
- [Durations in Parquet were read without their unit](../bugs/parquet-durations.md)
- [Python mixed up the transforms of columns whose names differ only in signs](../bugs/quoted-names.md)
- [Python believed a layer's nodata and valid range when they no longer held, and overlooked some that did (open in part)](../bugs/stale-marks.md)
- [R wrote a map without its coordinate system after `subset()`](../bugs/subset-loses-the-system.md)
- [R fitted cells that terra misreads (open in part)](../bugs/terra-overlooks-cells.md)

### Hangs and losses

- [Under steady replacement of nodes an evaluation never ended](../bugs/steady-replacement.md)
- [Among many fits, a few seconds of work outlasted a whole fault](../bugs/work-crawls-among-many-fits.md)
- [Spares on disk kept uploads and their own map from being saved](../bugs/spares-keep-their-room.md)
- [A long run kept another analyst's short evaluation from its memory](../bugs/long-run-keeps-its-memory.md)
- [A restart beside a voter with a closed port stopped the cluster](../bugs/restart-beside-a-closed-port.md)
- [An evaluation was refused after eight cuts, though one node could hold it](../bugs/eight-cuts.md)
- [The leader looked at every file for each part that it recorded](../bugs/parts-disturb-every-file.md)
- [A node that got no full packets hung its evaluations](../bugs/wrong-mtu.md)
- [A file could not be saved from a node that its holders could not call](../bugs/copies-without-a-way.md)
- [A part that could not be fetched was called a fault in Cholla](../bugs/unfetched-part.md)
- [A long queue of fits made the leader leave office](../bugs/long-queue-of-fits.md)
- [A test demanded all sixteen nodes of a busy machine](../bugs/fifteen-of-sixteen.md)
- [A former voter on a slow link never got its vote back](../bugs/slow-newcomer.md)
- [A message that was too long was dropped, and asked for again for ever](../bugs/long-messages.md)
- [Sound nodes were evicted, because heartbeats waited for arithmetic](../bugs/frozen-heartbeats.md)
- [A sick node was never counted as lost](../bugs/sick-nodes.md)
- [Reads of old results swamped a leader with a slow disk](../bugs/swamped-readers.md)
- [Regular grids near a pole failed their check](../bugs/grids-near-a-pole.md)
- [A hung disk took all of a node's threads, and the node never fell sick](../bugs/hung-saves.md)
- [One lost node gave a final refusal](../bugs/spare-node.md)
- [Work that started again without limit](../bugs/endless-restarts.md)
- [Clients counted total time, and not silence](../bugs/timeouts-counted-total-time.md)
- [Nodes, too, counted total time and not silence](../bugs/slow-chunks.md)
- [A slow link filled with copies of the same tiles](../bugs/repeated-tiles.md)
- [The whole map was sent to every member of the gang](../bugs/offered-map.md)
- [A living member was evicted just after the voters had changed](../bugs/unknown-voters.md)
- [A Slurm job did not start without its first three machines, or when it was requeued](../bugs/slurm-start.md)
- [A small receive budget refused what one node computes](../bugs/small-receive-budget.md)
- [An evaluation whose whole gang died reported no loss](../bugs/unreported-restart.md)
- [Members with unlike kernels could choose different numbers of probes](../bugs/unlike-pilots.md)
- [On 512 machines, one analyst of twelve had no answer in a minute (open)](../bugs/unanswered-analyst.md)
- [One failed read was blamed on the data](../bugs/passing-read-error.md)
- [A node that was cut off from a dataset's holders refused its evaluations](../bugs/cut-off-from-holders.md)
- [A session did not outlive its one node, nor a model a restore](../bugs/sessions-forget.md)
- [A repeated POST got 404 although it had taken effect](../bugs/repeat-not-found.md)
- [An upload with slow copies was condemned while they were being made](../bugs/slow-copies-condemned.md)
- [A clock that was once ahead stopped the ledger's time](../bugs/clock-ahead.md)
- [The page went stale while its analyst predicted](../bugs/page-and-deleted-fits.md)
- [The Slurm job never formed unless it exported everything](../bugs/slurm-export.md)
- [A map that ended without a quorum was failed](../bugs/map-in-an-outage.md)
- [A node that doubted its seeds was given work, and never did it](../bugs/enrolled-in-doubt.md)
- [An outage is reported as faulty memory](../bugs/outage-taken-for-damage.md)
- [A node that nobody can call stops the work](../bugs/closed-port.md)
- [A stalled log hangs evaluations](../bugs/stalled-log.md)
- [A voter on a slow link never catches up](../bugs/slow-voter.md)
- [One cut link stops a large evaluation in a gang of two](../bugs/cut-in-a-gang-of-two.md)
- [A loss half way through an upgrade gets no heir](../bugs/no-heir-amid-an-upgrade.md)
- [An upgrade priced unfinished work by its rows](../bugs/priced-anew.md)
- [A stalled fit did not say what it waited for](../bugs/silent-fit.md)
- [Python and R did not say what a fit waits for](../bugs/clients-hide-a-wait.md)

### Memory and sharing

- [Small tables aborted a node, or took its memory](../bugs/tables-take-nodes-down.md)
- [A node passed its cgroup's limit before it stopped an evaluation](../bugs/overstated-memory.md)
- [Work passed `--memory` within a task, and the wrong run was blamed](../bugs/memory-within-a-task.md)
- [Deleted datasets filled every voter for good (open in part)](../bugs/deleted-datasets-stay-in-the-ledger.md)
- [Idempotency keys took a small voter beyond its memory](../bugs/idempotency-keys-in-memory.md)
- [A restart with thousands of datasets took twice a node's memory](../bugs/restart-with-many-datasets.md)
- [Searches on many threads got a small node killed](../bugs/threads-in-huge-pages.md)
- [A retry was refused as too large before it had had the whole cluster](../bugs/demand-doubled-past-the-cluster.md)
- [Tiles of one or two sites took more than they reserved](../bugs/tiny-tiles.md)
- [Small evaluations starved a large one](../bugs/small-lane.md)
- [A fit waited on a full node, beside idle ones](../bugs/search-on-a-full-node.md)
- [A file that is slow to read held memory that others needed](../bugs/slow-files.md)
- [One task held a worker for half a minute after its fit was cancelled](../bugs/long-task-after-cancellation.md)
- [One analyst's long task stalled the others](../bugs/long-task-stalls-others.md)
- [Quotas refused an operator's work, and maps that were already computed](../bugs/quotas-refuse-accepted-work.md)
- [The clients left a fit or a dataset behind at each call](../bugs/clients-leave-things-behind.md)
- [Repeated rows with replicates or time were refused as too large](../bugs/repeats-with-replicates.md)
- [The simulation behind a map's draws could get a node killed](../bugs/draws-outgrow-a-node.md)
- [A node that borrowed much work held over half of the sites](../bugs/borrowers-hold-too-much.md)
- [A spare was kept where none was due](../bugs/false-spare.md)
- [The node and admission disagreed about the spare](../bugs/two-rules-for-the-spare.md)
- [A small node failed the fits that it was given](../bugs/small-driver.md)
- [One waiting search hid another from the leader](../bugs/hidden-search.md)
- [A full node could not find a centre](../bugs/centre-on-a-full-node.md)
- [Both tries of an upload were charged](../bugs/two-tries-charged.md)
- [An operator's fits waited under the quota of optimizers](../bugs/operators-optimizers.md)
- [One small node made a cluster with room refuse draws](../bugs/draws-on-a-small-member.md)
- [Draws with the most neighbours took a small node beyond its memory](../bugs/largest-blocks-outgrow-a-node.md)
- [Small gradients side by side took a node beyond its memory](../bugs/small-gradients-side-by-side.md)
- [A pause was charged to the quota of seconds](../bugs/pause-charged.md)
- [A map counts twice against the quota while it is stored](../bugs/map-counts-twice.md)
- [Draws within the quota of seconds are stopped on a wide gang](../bugs/draws-and-the-seconds-quota.md)
- [Draws are charged only part of their time](../bugs/draws-are-undercharged.md)

### Later bugs, of any subject

- [A decimal comma multiplies typed numbers by a thousand](../bugs/a-decimal-comma-multiplies-typed-numbers-by-a-thousand.md)
- [A first new site with a gap shifts all predictions](../bugs/a-first-new-site-with-a-gap-shifts-all-predictions.md)
- [A fit in hours is applied to days](../bugs/a-fit-in-hours-is-applied-to-days.md)
- [A new time without a zone is taken for UTC](../bugs/a-new-time-without-a-zone-is-taken-for-utc.md)
- [A period leaves out the effects of its days](../bugs/a-period-leaves-out-the-effects-of-its-days.md)
- [A period of local dates takes the wrong days](../bugs/a-period-of-local-dates-takes-the-wrong-days.md)
- [A period whose end has no colon is a day too long](../bugs/a-period-whose-end-has-no-colon-is-a-day-too-long.md)
- [A row of totals is fitted as a site](../bugs/a-row-of-totals-is-fitted-as-a-site.md)
- [A row of units with a one is refused](../bugs/a-row-of-units-with-a-one-is-refused.md)
- [A row that was commented out is fitted](../bugs/a-row-that-was-commented-out-is-fitted.md)
- [A short GeoJSON position crashes the shell](../bugs/a-short-geojson-position-crashes-the-shell.md)
- [A weekend differs between CSV and Parquet](../bugs/a-weekend-differs-between-csv-and-parquet.md)
- [An unused column overrules the decimal mark](../bugs/an-unused-column-overrules-the-decimal-mark.md)
- [Another sheet stands in for the one that was named](../bugs/another-sheet-stands-in-for-the-one-that-was-named.md)
- [Another table is read than the one meant](../bugs/another-table-is-read-than-the-one-meant.md)
- [EPSG codes are judged by their range](../bugs/epsg-codes-are-judged-by-their-range.md)
- [Local times in Parquet pass for UTC](../bugs/local-times-in-parquet-pass-for-utc.md)
- [One small negative reading lets a code for gaps be fitted](../bugs/one-small-negative-reading-lets-a-code-for-gaps-be-fitted.md)
- [Polygons change the size of a GeoTIFF's cells](../bugs/polygons-change-the-size-of-a-geotiffs-cells.md)
- [Regions beside a map ignore the number of draws](../bugs/regions-beside-a-map-ignore-the-number-of-draws.md)
- [A Parquet file's zone is forgotten](../bugs/a-parquet-files-zone-is-forgotten.md)
- [A local time gets the effect of another hour](../bugs/a-local-time-gets-the-effect-of-another-hour.md)
- [A new site passes for units or for an empty row](../bugs/a-new-site-passes-for-units-or-an-empty-row.md)
- [Doubtful rows, numbers and tables are fitted](../bugs/doubtful-rows-numbers-and-tables-are-fitted.md)
- [A new site without coordinates still vanishes](../bugs/a-new-site-without-coordinates-still-vanishes.md)
- [A period of local days gains a day when summer time ends](../bugs/a-period-of-local-days-gains-a-day-when-summer-time-ends.md)
- [A word in an unused column gets a sound table refused](../bugs/a-word-in-an-unused-column-gets-a-sound-table-refused.md)
- [A decimal comma multiplies a frame's numbers beside text](../bugs/decimal-comma-multiplies-a-frames-numbers-beside-text.md)
- [Newer projected systems are refused](../bugs/newer-projected-systems-are-refused.md)
- [One gap among ids lets a commented row be fitted](../bugs/one-gap-among-ids-lets-a-commented-row-be-fitted.md)
- [Python forgets the zone of moments that are objects](../bugs/python-forgets-the-zone-of-moments-that-are-objects.md)
- [Subtotals, and totals of two words, are fitted](../bugs/subtotals-and-totals-of-two-words-are-fitted.md)
- [Thin spaces make a covariate a factor](../bugs/thin-spaces-make-a-covariate-a-factor.md)
- [Three codes beside one negative reading are fitted](../bugs/three-codes-beside-one-negative-reading-are-fitted.md)
- [Uneven spans of time are read as offsets](../bugs/uneven-spans-of-time-are-read-as-offsets.md)
- [One wild negative value is taken for a code](../bugs/one-wild-negative-value-is-taken-for-a-code.md)
- [A sheet's numbers become text in a frame of R](../bugs/a-sheets-numbers-become-text-in-a-frame-of-r.md)
- [A row of sums without a name is fitted](../bugs/a-row-of-sums-without-a-name-is-fitted.md)
- [Spaced thousands make a covariate a factor](../bugs/spaced-thousands-make-a-covariate-a-factor.md)
- [A file name in Latin-1 crashes the shell](../bugs/a-file-name-in-latin1-crashes-the-shell.md)
- [A linked folder is read twice](../bugs/a-linked-folder-is-read-twice.md)
- [A partitioned number becomes a factor](../bugs/a-partitioned-number-becomes-a-factor.md)
- [A result that is cut short is taken for whole](../bugs/a-result-that-is-cut-short-is-taken-for-whole.md)
- [A saved fit cannot map rows that lack a kind of sensor](../bugs/a-saved-fit-cannot-map-rows-that-lack-a-kind-of-sensor.md)
- [A value without a logarithm is blamed on a sound row](../bugs/a-value-without-a-logarithm-is-blamed-on-a-sound-row.md)
- [An ASCII grid is read in single precision](../bugs/an-ascii-grid-is-read-in-single-precision.md)
- [Cell numbers beside other names for degrees give a flat map](../bugs/cell-numbers-beside-other-names-for-degrees-give-a-flat-map.md)
- [Gaps of an ASCII grid are fitted as zero](../bugs/gaps-of-an-ascii-grid-are-fitted-as-zero.md)
- [One pollutant hides the gap codes of the other](../bugs/one-pollutant-hides-the-gap-codes-of-the-other.md)
- [Python drops a square that lacks its I()](../bugs/python-drops-a-square-that-lacks-its-i.md)
- [Python gives a fit's nuggets to other kinds of sensor](../bugs/python-gives-a-fits-nuggets-to-other-kinds-of-sensor.md)
- [Python minds the case of a Parquet header](../bugs/python-minds-the-case-of-a-parquet-header.md)
- [Python passes over a folder that it may not read](../bugs/python-passes-over-a-folder-that-it-may-not-read.md)
- [Python reads a Parquet folder by its first file](../bugs/python-reads-a-parquet-folder-by-its-first-file.md)
- [R adds hours to dates as days](../bugs/r-adds-hours-to-dates-as-days.md)
- [R drops the z of a file of two pollutants](../bugs/r-drops-the-z-of-a-file-of-two-pollutants.md)
- [R fails on coordinates given by name](../bugs/r-fails-on-coordinates-given-by-name.md)
- [R forgets a constant when it maps new data](../bugs/r-forgets-a-constant-when-it-maps-new-data.md)
- [R leaves out a coefficient of the second pollutant](../bugs/r-leaves-out-a-coefficient-of-the-second-pollutant.md)
- [R loses files of a glob with two stars](../bugs/r-loses-files-of-a-glob-with-two-stars.md)
- [The shell opens all files of a folder at once](../bugs/the-shell-opens-all-files-of-a-folder-at-once.md)
- [Two pollutants scramble the groups of a validation](../bugs/two-pollutants-scramble-the-groups-of-a-validation.md)
- [A client holds a whole folder of daily files](../bugs/a-client-holds-a-whole-folder-of-daily-files.md)
- [R updates another formula than the user's](../bugs/r-updates-another-formula-than-the-users.md)
- [R cannot simulate two pollutants](../bugs/r-cannot-simulate-two-pollutants.md)
- [A proxy's passing faults ended a client's work](../bugs/proxies-faults-are-not-retried.md)
- [The regressor left out a covariate with a large offset](../bugs/scikit-learn-and-large-offsets.md)
- [Empty cells that had lost their mark were fitted (open in part)](../bugs/unmarked-codes.md)
- [A false name or type was believed against the numbers (open in part)](../bugs/false-names-and-types.md)
- [Four faults of the reader's own process](../bugs/readers-wait-and-swell.md)
- [Bad uploads get another analyst's evaluation refused](../bugs/wide-uploads.md)
- [With the manual's certificate, clients cannot fail over](../bugs/tls-announces-addresses.md)
- [A `cholla up` that is killed while it founds never starts again](../bugs/killed-while-founding.md)
- [What the fixes for files, memory and statistics left (open)](../bugs/left-by-the-fixes.md)
- [A broken errand panics a thread](../bugs/broken-errands.md)
- [A file of points was not read as a table is](../bugs/files-of-points.md)
- [R evened out axes of single precision](../bugs/r-evens-out-axes.md)
- [R's forked workers took each other's answers after a recovery](../bugs/forked-r-workers.md)
- [A fold blamed a repeated site on other rows](../bugs/rows-of-a-fold.md)
- [A screening diverged where the model was a little off](../bugs/screening-diverges.md)
- [A replacement was ready before it had its vote](../bugs/ready-before-its-vote.md)
- [On unequal nodes, `too_large` names less than the cluster has](../bugs/too-large-on-unequal-nodes.md)
- [An upgrade fails unfinished work that only just fitted](../bugs/upgrade-at-the-limit.md)
- [One remote site, or far-apart towns, got a large dataset refused](../bugs/remote-sites.md)
- [A clustered panel with gaps could not be validated](../bugs/lone-stations-left-out.md)
- [The filter refused panels that another method answers](../bugs/filter-without-fallback.md)
- [A rough anisotropic field was refused if two sites all but coincide (open far from the origin)](../bugs/rough-field-placed.md)
- [Smooth panels with next to no nugget were refused (open for draws and large maps)](../bugs/filter-without-fallback.md#still-open)
- [An outage of a region got a large panel refused](../bugs/regional-outage.md)
- [Solids gave way late, and were then refused (open for the hardest)](../bugs/solids.md)
- [A short prediction that began as a map got no more digits](../bugs/short-map-without-digits.md)
- [Datasets in many parts used up a node's memory and its open files](../bugs/files-in-use.md)
- [The ledger took its voters beyond their memory](../bugs/ledgers-memory.md)
- [Nothing stopped a search, or a single task, that outgrew its forecast](../bugs/outgrown-forecasts.md)
- [`plan` accepted what the cluster refused](../bugs/many-threads.md)
- [Leaving out rows with effects held a worker for a minute](../bugs/long-batch-left-out.md)
- [The Jacobian of rows that do not count dragged the shift down](../bugs/surplus-jacobian.md)
- [The shift's interval missed the truth in one fit of four](../bugs/shift-near-its-pole.md)
- [A network's fit converged below its peak, and went by the order of the rows](../bugs/panel-plateaus.md)
- [The order of two million rows decided a fit's centre](../bugs/centre-of-a-sample.md)
- [A variance of 0 was tested at 0.28](../bugs/bounds-by-raw-values.md)
- [`--reml` beside a saved start dropped the covariates](../bugs/flags-beside-a-start.md)
- [A screening flagged sound weeks, and missed a fault beside a second monitor](../bugs/screening-flags-sound-rows.md)
- [Rounding beside a close pair shrank a variance](../bugs/blurred-variances.md)
- [R's `anova` doubled the p-value for random effects](../bugs/anova-without-effects.md)
- [A repeated call could spoil kept variances](../bugs/repeated-chunk-of-variances.md)
- [The fullest node of a gang holds far more sites than admission allowed (partly open)](../bugs/fullest-node.md)
- [A sensor that was off in all its rows was never flagged](../bugs/whole-sensor-unflagged.md)
- [Faulty sensors hid each other, and gross faults left a screening unfinished](../bugs/faults-hide-each-other.md)
- [A fit explained faults away, and a faulty day used up the rounds](../bugs/faults-vouch-for-each-other.md)
- [A screening left a row at eleven standard errors](../bugs/last-round-unjudged.md)
- [A screening gave too small a variance beside a fault](../bugs/variance-beside-a-fault.md)
- [A site that is far from all others is left out badly](../bugs/far-sites-left-out.md)
- [A small panel's second starts used up its limit of evaluations](../bugs/second-starts-use-up-the-limit.md)
- [Repeated rows got no warning under replicates](../bugs/repeats-within-replicates.md)
- [A long fault got its sound side flagged](../bugs/sound-side-of-a-long-fault.md)
- [No test noticed a missing term of the bound](../bugs/untested-terms.md)
- [R fits the nodata of an ASCII grid that GDAL wrote](../bugs/r-fits-the-nodata-of-an-ascii-grid-that-gdal-wrote.md)
- [Python minds the case of a header in a GeoParquet folder](../bugs/python-minds-the-case-of-a-header-in-a-geoparquet-folder.md)
- [R adds hours as days to a date that is converted](../bugs/r-adds-hours-as-days-to-a-date-that-is-converted.md)
- [A pickled fit of two pollutants cannot leave out groups](../bugs/a-saved-fit-of-two-pollutants-cannot-leave-out-groups.md)
- [R garbles a comparison among the terms of two pollutants](../bugs/r-garbles-a-comparison-among-the-terms-of-two-pollutants.md)
- [A partition's codes of regions become a trend](../bugs/a-partitions-codes-of-regions-become-a-trend.md)
- [One wrong height got a layer of sites refused](../bugs/wrong-height.md)
- [A prediction was refused for digits that it could do without](../bugs/digits-that-do-not-fit.md)
- [Effects of several hundred sites outgrew a small node](../bugs/sums-kept-to-the-end.md)
- [Seven more ways in which a plan and the cluster disagreed](../bugs/plan-and-cluster-disagree.md)
- [The results of waiting fits took a voter beyond its memory](../bugs/results-of-waiting-fits.md)
- [Three nodes waited after one lost disk](../bugs/two-voters-and-a-wiped-disk.md)
- [`cholla up --nodes 2` did not come back after a folder was lost](../bugs/local-pair-lost-a-folder.md)
- [A second recovery, from another survivor, erased last copies](../bugs/second-recovery-erases-files.md)
- [A third log was never asked for unless its node was a seed](../bugs/third-log-never-asked.md)
- [What the fixes for recoveries, disks, screenings and tables left](../bugs/left-by-later-fixes.md)
- [A dying node was taken for a silent one](../bugs/dying-node-taken-for-silent.md)
- [A receipt vouched for a lagging log once a local pair had grown](../bugs/receipt-of-a-grown-pair.md)
- [A voter with a new address kept a stopped cluster down](../bugs/voter-moved-during-a-stop.md)
- [A stranger at a voter's address kept a stopped cluster down](../bugs/stranger-at-a-voters-address.md)
- [`cholla up` refused a folder that was recovered with five voters](../bugs/up-refuses-a-recovered-folder.md)
- [A node of an earlier release joined after the upgrade](../bugs/earlier-release-returns.md)
- [A part that was repeated after its upload had been finished was `not_found`](../bugs/part-after-finish.md)
- [Upgrades broke what analysts had](../bugs/upgrades-break-sessions.md)
- [The files in `deploy/` contradicted the manual](../bugs/deploy-files.md)
- [Repairs ended at the sixteenth full disk](../bugs/many-full-disks.md)
- [Accepted work used up the ledger's reserve](../bugs/accepted-work-on-full-disks.md)
- [Acknowledged parts were shown as missing after a restart](../bugs/parts-missing-after-a-restart.md)
- [A run that stands still while it prepares or saves holds up its gang](../bugs/run-stands-still.md)
- [One link that drops full packets one way hangs evaluations](../bugs/one-way-mtu.md)
- [A deleted dataset left its maps' variances on disk](../bugs/variances-outlast-their-dataset.md)
- [A node with many files is slow to return](../bugs/slow-return.md)
- [Subtotals and unnamed totals are fitted as sites](../bugs/totals-by-arithmetic.md)
- [A period gains or loses a time when the clock changes](../bugs/periods-at-a-change-of-the-clock.md)
- [A fit's parameters go to the other pollutant or kind of sensor](../bugs/parameters-lose-their-labels.md)
- [Formulas take other hours than the data has](../bugs/formulas-misread-times.md)
- [Stored numbers are taken for something else](../bugs/stored-numbers-misread.md)
- [Hard links, empty columns, squares and recent systems](../bugs/links-squares-and-systems.md)
- [A ledger erased files that it had never deleted](../bugs/files-of-another-history.md)
- [Without extended attributes, an older ledger erased a later dataset](../bugs/older-ledger-without-dates.md)
- [After a recovery, one owner's deletion erased another's forgotten dataset](../bugs/forgotten-second-owner.md)
- [A file that came again while it was being deleted was refused](../bugs/upload-beside-a-deletion.md)
- [New sites over HTTP were checked less than data](../bugs/unchecked-new-sites.md)
- [A pair that had lost a folder could not grow](../bugs/growing-pair-lost-its-receipt.md)
- [A backup refused a fresh disk, and its own leavings](../bugs/folders-taken-for-used.md)
- [Variances outlasted a dataset whose file another owner had](../bugs/variances-of-a-shared-file.md)
- [A cluster's key in the environment hung a local fit](../bugs/inherited-key.md)
- [One start with a clock ahead misdated every later fit](../bugs/misdated-fits.md)
- [A cancelled Slurm job left a node on its port](../bugs/node-outlives-slurm-job.md)
- [Uploads of one file spoiled each other behind a closed port](../bugs/twin-pushes.md)
- [A small fault in a mixing moved an answer beyond its bound](../bugs/small-fault-in-a-mixing.md)
- [Parquet's categories of numbers were a trend](../bugs/categories-in-parquet.md)
- [Long serial numbers merged](../bugs/long-serial-numbers.md)
- [R added minutes as hours](../bugs/minutes-as-hours.md)
- [Formulas compared dates as text](../bugs/dates-compared-as-text.md)
- [Dots, subtracted columns and crossings in formulas](../bugs/dots-and-crossings.md)
- [A fit was applied to data in other units](../bugs/fits-on-unlike-data.md)
- [R could not write the night when summer time ends](../bugs/an-hour-twice-in-a-raster.md)
- [One late row multiplied a period's times](../bugs/spacing-of-periods.md)
- [A square plot's means, and subtotals among names, were fitted](../bugs/totals-taken-for-sound-rows.md)
- [Codes lost their zeros in R's formulas, and a named layer was passed over](../bugs/codes-keywords-and-layers.md)
- [Python takes a Parquet folder's numbers for text](../bugs/a-folders-numbers-as-text.md)
- [Each new fit went through all the others](../bugs/each-fit-goes-through-all.md)
- [A faulty mountain station gets the sound ones flagged](../bugs/faulty-mountain-station.md)
- [R's `anova` found days and stations without an effect](../bugs/false-days-and-stations.md)
- [Formulas missed codes and dates, and learnt anew at new sites](../bugs/formulas-and-spellings.md)
- [Names in another case, and byte order marks, were refused](../bugs/names-and-short-files.md)
- [Sound tables were refused as damaged](../bugs/reader-exits-twice.md)
- [Large ASCII grids are slow to read (open)](../bugs/slow-ascii-grids.md)
