# The journal

One file for each decision: the problem, the options with their numbers, and the wrong guesses. Figures are true of the
commit at which they were taken. Most come from shared machines, so trust ratios within a table and little else.

*The brief* is the statement of what Cholla was to do; [its promises](../docs/promises.md) are what remains of it here. *The design*
is the plan that was written before any code, and *the study* the experiments behind that plan. They are not in this repository.

Entries marked † are about the whole tile factor. That was the only method until [multiscale](multiscale.md), which is now tried
first from 6,000 sites.

Files named `bug-*` each describe one bug and its fix. [They are listed](bugs.md), with what the fixes cost.

| Numerics | |
|---|---|
| [check](check.md) | the two bounds, their proofs, the holes that review found, and the second witness to every entry |
| [rounding](rounding.md) | its worst case, measuring it where that will not do, and a last attempt in double-double |
| [sampling](sampling.md) | the rounding of the quadratic form, from a random sample of entries |
| [multiscale](multiscale.md) | a sparse inverse factor in a wavelet basis, checked to second order |
| [wavelet-basis](wavelet-basis.md) | a second rotation where noise dominates, and thin layers |
| [regressions](regressions.md) | single precision, two faults in choosing predictors, and fewer covariances |
| [arithmetic](arithmetic.md) | where one node's time goes outside the far field: the trace, the basis, and what did not pay |
| [far-field](far-field.md) | the product in linear time: two bounds on interpolation, two operators, and the argument against faults |
| [tables-of-differences](tables-of-differences.md) | one polynomial for each pair of boxes, in place of nodes in both; why not equal boxes; fixed neighbours |
| [far-field-moments](far-field-moments.md) | moments in a staircase and in fewer bytes; tables made once on a node; all derivatives at once; the witness and its forecast |
| [far-field-bytes](far-field-bytes.md) | exports as whole numbers; moments made once on a node; even tables in a layer; the far field's roofline |
| [far-field-in-a-gang](far-field-in-a-gang.md) | its regions are the spans; a reader makes the moments that it can; what it moves and computes |
| [pairs](pairs.md) | each pair of cells made once, into one store, with its witness beside it |
| [pairs-by-blocks](pairs-by-blocks.md) | the pairs of two blocks together, finest patches first, and the roofline of the pairs; why they did not halve |
| [surface-series](surface-series.md) | far pairs of a plane or a sphere by Taylor's series; cheaper witnesses, and those that would not be |
| [upper-levels](upper-levels.md) | far pairs of cells from their moments, with their bound and their audit |
| [policy](policy.md) | the pilot, the budget, how many probes, and retries |
| [experience](experience.md) | what one evaluation of a fit hands on to the next |
| [the regressions' kernels](regression-kernels.md) | single with a trace beats double without; no adjoint pass; two wrong gradients |
| [kept predictors](kept-predictors.md) | a fit chooses its predictors once, and prunes them to each budget |
| [layers](layers.md) | smooth variables from local kriging weights, for layers, boreholes and rough fields; why cubes stay hard |
| [centring](centring.md) | taking the sill out before rounding, for smooth fields, small nuggets and long ranges |
| [whole paths](whole-paths.md) | where a path's time goes; the budget and the probes are chosen at the new point; the dearest surfaces |
| [few directions](few-directions.md) | predictors across gaps; which fields get kriging weights, and which are mixed; weights with vanishing moments, which lost |
| [self-checking predictors](self-checking-predictors.md) | each block finds out how many kept predictors it needs; when a basis is kept; attempts that were wasted |
| [narrower bounds](narrower-bounds.md) | the larger of two margins; an answer moved within its interval; each site's own precision |
| [the peak margin](peak-margin.md) | the largest eigenvalue of the probes' products halves their margin |
| [deflation](deflation.md) | a margin that narrows with more probes, and a second pass in place of a second attempt |
| [accuracy](accuracy.md) | thousands of cases against SciPy |
| [exact](exact.md) | references to 30 digits and by Fourier transform, and a search for the largest error over bound |
| [review-of-stored-forms](review-of-stored-forms.md) | a review of stored forms, kept predictors, merged stations and the sparse factor |
| [checks-of-the-numbers](checks-of-the-numbers.md) | the seeds and counts of the runs that followed the fixes of standard errors and log-likelihoods, and an attack on the newer lemmas |
| [review](review.md) | two independent readings of the bound: the holes that they found, the term that is tight, and what is still open |
| [precision-rule](precision-rule.md) † | from the tolerance to the precision of each strip |
| [low-rank](low-rank.md) † | tiles as `U V'` in three precisions, against sending only the strips that are read |
| [sparse-factor](sparse-factor.md) † | the scattered order, shields, regions, and a model of a gang |
| [listed-updates](listed-updates.md) | outlines, pairs in fixed point and sweeps in three parts; why placement and the far field did not help |
| [scouting](scouting.md) † | the former way not to compute the tiles that will vanish; shields have replaced it |
| [ordering](ordering.md) † | coarse to fine |
| [families](families.md) | a covariance in one file, with named parameters |
| [matern](matern.md) | a Bessel function in a nanosecond |
| [paper](paper.md) | writing the proof down: the terms that it found missing, and what asymmetry does and does not show |
| [half-precision](half-precision.md) † | rounding once |
| [kernels](kernels.md), [real-mix](real-mix.md) † | the products, alone and in an evaluation |

| Runtime | |
|---|---|
| [engine](engine.md) | who knows an edge, room without deadlock, and the 512-node simulation |
| [domains](domains.md) | each node makes only its share of the basis; slices; shares by speed; where the top levels go |
| [parts](parts.md) | a dataset is a list of files on a few teams, and each is parsed once |
| [memory-a-site](memory-a-site.md) | weights in fixed point, and what else it took to fit 800,000 sites in 4 GiB |
| [hundred-million](hundred-million.md) | ten million sites on 64 machines, a hundred million that did not fit on 496, and how a node's load grows with the gang |
| [distributed-ordering](distributed-ordering.md) | a gang orders a large dataset together, and every model of a surface reads it by chunk; it replaces the next two |
| [shards](shards.md) | a gang shares out the ordered dataset; why one node still orders it, and how that can end |
| [stored-form](stored-form.md) | one node orders a large dataset, and the others fetch the chunks that they read; maps likewise |
| [what-a-gang-adds](what-a-gang-adds.md) | what messages and bytes cost on small machines; sending only what is read; local graphs |
| [balance](balance.md) | shares from the last evaluation, work stealing, and the long tail of a gradient |
| [structure](structure.md) | a task class in one place, and two methods as peers |
| [left-looking](left-looking.md) † | against right-looking; plain against symmetric grids |
| [tile-size](tile-size.md) † | 192 to 512, by the size of the matrix |
| [where-a-gang-waits](where-a-gang-waits.md) | a whole fit's timeline on 42 machines; the straggler of a first point; steering by a rough factor |
| [batches](batches.md) | points that are submitted together share their predictors; whose turn it is |
| [admission](admission.md) | narrow gangs against wide; the memory ceiling; warm nodes, bursts and slow machines |
| [transport](transport.md), [silent-links](silent-links.md), [tls](tls.md) | the wire |
| [baseline](baseline.md) | what speed is measured against |
| [benchmark](benchmark.md) | drawn cases, a path known in advance, and counting evaluations that outlast the window |
| [surveys](surveys.md) | how often an evaluation is slow, what units cost, and why the default method changes at 6,000 sites |
| [scale](scale.md) | up to 1,000 machines, and the forecast |

| Service | |
|---|---|
| [ledger](ledger.md), [failure-detection](failure-detection.md) | the record, and who is alive |
| [many-losses](many-losses.md) | a list of handovers, moving work before evicting, dividing a lost share, and evicting caches before failing |
| [sharing](sharing.md) | shares and quotas, so that one analyst cannot stall the others |
| [account](account.md) | one account for the memory, time and disk that a request can hold |
| [tight-nodes](tight-nodes.md) | 300 draws on clusters that only just admit them, and the same on the release before |
| [history](history.md) | keeping old results out of memory and snapshots |
| [small-clusters](small-clusters.md) | when two or three voters can go on without an operator, the model that checks it, and the histories in which they cannot |
| [cluster-identity](cluster-identity.md) | a key names one cluster, in place of guesses from seeds and timeouts; what became of each test |
| [stale-disks](stale-disks.md) | disks that come back old, and a default that lost data |
| [record-seals](record-seals.md) | a checksum on every record, checked before it is acknowledged or written |
| [zones](zones.md) | spreading voters and copies, so that no rack holds them all |
| [upgrades](upgrades.md) | a stored format that later releases can read, and backups |
| [rolling upgrades](rolling-upgrades.md) | two releases in one cluster |
| [node](node.md), [datasets](datasets.md), [deletion](deletion.md) | the process and its files |
| [scrub](scrub.md) | finding and replacing damaged copies |
| [progress](progress.md) | a progress bar that keeps moving, and notices that give the time left as a range |
| [attack-on-access](attack-on-access.md) | an attack on the handshake, on revocation, and on the fixes for hangs |
| [checker](checker.md) | checking the promises from outside |
| [audits](audits.md) | the runs of earlier audits, and what they found |
| [combinations](combinations.md) | a search for wrong answers among combinations of features, through the shell, Python and R |
| [messy-files](messy-files.md) | a search for files, frames and formulas that the shell, Python or R misreads |
| [second-reading](second-reading.md) | attempts to break loans, keys on pages, the spare node and tied draws, and a verdict on each test that their fixes changed |
| [changed-tests](changed-tests.md) | a verdict on each test and promise that has changed since 04f2766 |
| [named-refusals](named-refusals.md) | why a case names the refusals that it accepts |
| [verdicts-7ef64d60](verdicts-7ef64d60.md) | a record of requests under faults, held against each promise |
| [verdicts-1503f7b6](verdicts-1503f7b6.md) | the same, with most of the promises that it had not tried |
| [verdicts-f8a83122](verdicts-f8a83122.md) | the same, for quotas, loans and shared files |
| [open-leads](open-leads.md) | what may be wrong, and has no case yet |
| [known-bugs-of-555d46dc](known-bugs-of-555d46dc.md) | what became of each of the 96 bugs and doubts that were known then |
| [narrowed-promises](narrowed-promises.md) | which narrowed promises were restored, and why the others were not |
| [cost-since-555d46dc](cost-since-555d46dc.md) | what the fixes since then cost the main job |
| [audit-of-740725f4](audit-of-740725f4.md), [verdicts](verdicts.md) | four runs under faults, and a verdict on each promise |
| [audit-of-2f12a6f9](audit-of-2f12a6f9.md) | an independent record of the core under faults, among them nodes and links that half work |
| [half-broken-runs](half-broken-runs.md) | runs of the checker after the fixes for those, and what is left open |
| [fixes](fixes.md) | the fixes up to ff42fc08, as users saw them |
| [separate-machines](separate-machines.md) | runs of earlier commits on 16 to 1,000 machines; [`results`](results) has the raw figures. The commits f32db99, 62a2222, c188dbd and fad3ac0 were squashed, and are not in the history |
| [test-run](test-run.md) | tests side by side, on a bare machine, and thousands of times |
| [methods as plug-ins](methods-as-plug-ins.md) | one trait for a method, a crate for each floor, and no circles of imports |

| Statistics | |
|---|---|
| [derivatives](derivatives.md) | an adjoint pass at the finest level; the expansions' errors in the bound; CO2 with days |
| [gradient](gradient.md) | the gradient and the information, from the factor that was checked |
| [scoring](scoring.md) | a fit in two or three evaluations; intervals and tests |
| [quick-start](quick-start.md) | a fit's start on its gang, a last step that vouches for itself, and lanes |
| [whole-fits](whole-fits.md) | fewer and cheaper evaluations in a fit, and where its time still goes |
| [hypothesis-tests](hypothesis-tests.md) | null distributions at isotropy, on edges and without a field, with their measured sizes |
| [calibration](calibration.md) | how often tests, intervals and screenings err on data drawn from their own model |
| [fits-checked](fits-checked.md) | fresh fits against dense ones, and the measured sizes of tests and intervals in small surveys |
| [optimizer](optimizer.md) | the former search, without gradients |
| [mean-model](mean-model.md), [kriging](kriging.md) | covariates and prediction under the same check |
| [models](models.md) | richer models, by placing the sites and leaving the numerics alone |
| [effects](effects.md) | random effects as a ridge on the mean's vectors; leaving out whole sites from one factor |
| [network](network.md) | stations over time by a checked Kalman filter |
| [pollutants](pollutants.md) | two pollutants, as stations of the filter |
| [large-panels](large-panels.md) | thousands of stations with gaps, by modes in time and windows in space |
| [large-panel-fits](large-panel-fits.md) | knots between the modes, sampled cells, a draft for the start, and 800,000 stations |
| [unequal-noise](unequal-noise.md) | repeated sites are merged, and the basis is scaled by the noise |
| [schema](schema.md) | the centre, the step and the labels are resolved once: three wrong answers and their siblings |
| [logs](logs.md) | a model of logarithms that answers in the value's units, with a fitted shift |
| [maps](maps.md) | millions of predictions, leave-one-out and draws from one factor |
| [noisy maps](noisy-maps.md) | variances within 1% at every site, on noisy stations and tracks |
| [next hour](next-hour.md) | a map of new values from kept variances, by conjugate gradients and no factor |
| [screening](screening.md) | faulty rows and stretches, by rounds of leave-one-out |
| [hold-outs](hold-outs.md) | dropping rows to predict them, where leaving out fails |
| [draws](draws.md) | conditional draws that are right on lines, tracks and clusters, and their checks |
| [clients](clients.md) | Python and R |
| [long-files](long-files.md) | a file goes from the disk to the cluster once; and what each interface adds to a feature's time |
| [fuzzing](fuzzing.md) | libFuzzer for long runs, and seeded mutations in the tests |
| [reader-process](reader-process.md) | tables are read in a child process, under limits on memory and time |
| [one-reader](one-reader.md) | what a table means, written once: codes for gaps, dates, labels and separators |
| [rasters as shown](rasters-as-shown.md) | only the reader decodes, axes have roles, and terms go by their syntax |
