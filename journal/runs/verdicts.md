# A verdict on each promise, at 04f2766 and at 740725f4

> Four runs under faults, and a verdict on each promise.

One checkable promise a row, from the brief and from the project's own documents. Where a document promises less than the brief,
the row has the brief's promise, and *Narrowed* says how. The list is frozen: a row is met by changing the program, not the words.

**Checked by** names a rule of `tests/checker` as *c:rule*, a rule of `tests/audit` as *a:rule*, and files of `tests/` or `crates/*/tests` by name.

**At 04f2766** is what an independent audit and review saw at that commit: 53 broken, 27 kept and 7 not checked. *Kept* means that nothing tried broke it, which is evidence and
not proof. *Not checked* means that they did not exercise it, whatever the project's own tests do. *Broken* names cases in `tests/bugs` by the start of their names; many are in rare corners.

**At 740725f4** is the verdict of [the latest audit](audit-of-740725f4.md): 34 broken, 53 kept and none not checked, though some only in part. A row with an open bug is broken, however rare the bug.
Its evidence is of that commit, except where it says *carried over*. A count in a row is of what the runs did, not all of which is held against a reference.

| Word | Means | Seeds | Count |
|---|---|---|---|
| *checker* | the row's rules held in both runs of `tests/checker` | 654822, 102225 | 350,383 exchanges |
| *audit* | they held in both runs of `tests/audit` | 984024, 147840 | 81,542 exchanges |
| *runs* | both of those, as far as each has a rule for the row | | |
| *corners*, *stalls* | one of the [other checks of 88c540f8](audits.md#at-88c540f8) tried it. Always carried over | given there | |
| *cases* | the row's mended cases in `tests/bugs` were right on 88c540f8. Always carried over | | |
| a case's name | that open case showed its bug | | 44 of 45 |
| a test's name | that file of the project's tests ran as expected | | 252 tests on this commit |
| *carried over* | seen at 88c540f8 or earlier, and not on this commit | | |

## A. The number

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P1 | An evaluation returns a log-likelihood within 1e-8 (relative) of the all-double reference, or an explicit error. Never a silently wrong number. | brief; promises.md §1 | c:right_number, a:right_number, test_accuracy, test_rounding, test_large | **broken**: numbers/distances_below_1e_150, lost-data/a_model_computes_on_other_data | kept: runs (96,502 saved results) |
| P2 | P1 holds for every log-likelihood that a fit reports: its own, and its test's. *Narrowed:* near zero a fit's `loglik` may exceed 1e-8, with a warning. | brief; promises.md §1; api.md, Fits | a:right_number, test_fit | **broken**: numbers/a_fits_loglik (two), numbers/fit_with_huge_values | kept: runs (1,777 fits) |
| P3 | The true error is within the answer's own `error_bound`, which is at most 1e-8. *Narrowed:* with a chance below 8e-12 an attempt, under three hypotheses on rounding. | README; promises.md §1; method.md §9 | c:right_number, test_rounding, test_exact | **broken**: numbers/distances_below_1e_150 | kept: checker (88,721 saved results) |
| P4 | P1 holds whichever `method`, `product`, `precision`, `tile` and gang is used. | api.md, Evaluations; parameters.md | c:right_number, c:right_product, a:right_number, test_accuracy | kept | kept: runs (2,943 by the far field) |
| P5 | P1 holds with a mean (up to 100 covariates) and under REML, by the stated formula; coefficients are the generalized least squares ones. | api.md, A mean; data.md | a:right_number, test_mean | kept (one covariate) | kept: audit. *Carried over*: corners (100 covariates) |
| P6 | P1 holds for known noise, replicates, `nested`, `anisotropic` and `spacetime`, in any combination, by the stated formulas. | models.md | a:right_number, c:right_number, test_models, test_combinations | **broken**: numbers/one_large_known_noise (two) | **broken**, *carried over*: a mean is [refused](../bugs/fewer-sound-rows-than-terms.md) if it has more terms than there are rows without a huge known noise: test_unequal_noise |
| P7 | The model is the stated Matérn, with smoothness in (0, 10], in 2-D, 3-D and by chords on a sphere of 6371 km. The tables of conversions to other packages are right. | parameters.md; models.md | test_accuracy, test_scikit_learn, test_r; GpGp, ExaGeoStat, gstat: nothing | kept (2-D and the sphere only) | kept: runs (2-D, a 3-D layer and the sphere; not the conversions) |
| P8 | A matrix that is singular gets no number. Repeated sites without a nugget are `not_positive_definite`, with both rows, at any size. | api.md, Errors; CHANGELOG | c:right_number, test_bad_input | kept | kept: checker (2,841 refusals, of small datasets) |
| P9 | Before `inaccurate`, the documented ladder is tried: again more carefully, whole factor, all double, double-double (Matérn, up to 10,000 sites, no gradient). `report` says which method and product answered, and why each retry happened. | promises.md §1; api.md, Evaluations | c:right_method, c:right_product, test_method | **broken**: numbers/from_6000_sites | **broken**: clients/draws_with_next_to_no_nugget. *Carried over*: hangs/an_outage_is_taken is open, but did not show |
| P10 | Half precision is rounded correctly. No tile is cast twice or in the wrong direction. | brief; ARCHITECTURE §4 | unit tests of `tile`; otherwise only its effect | kept (170 million casts on each of four kernel sets; a second cast: not checked) | kept, *carried over*: [493 million casts](audits.md#at-d533f34) by the `tile` library, which has not changed |
| P11 | A flipped bit that would matter, in an entry, the factor or a solve, is stopped by the check. *Narrowed:* not in the dataset in memory, the last sums, or a map's own arithmetic. | brief (never silently wrong); promises.md §1; method.md §12 | tampering.rs, multiscale_tampering.rs, late_damage.rs, test_flipped_bits | not checked | **broken**, *carried over*: [some flips are not caught](../bugs/flipped-bit-in-a-node.md) |
| P12 | A gradient has the derivatives asked for, within `gradient_error_bound`, and does not change `loglik`'s promise. Standard errors from its information are usually within 5%. | api.md, The gradient | c:right_gradient, test_gradient | **broken**: numbers/reml_standard_errors, numbers/the_far_field_gives_a_weak_field | **broken**: numbers/a_large_weak_fields_information |
| P13 | Floats pass through JSON and the exported history without losing a bit. | api.md, Evaluations | test_service, test_operations | kept (JSON only) | kept, *carried over*: corners |
| P14 | The factor has the same bits on any gang of like CPUs, and with the far field so has the log-likelihood. | ARCHITECTURE, The multiscale method; CHANGELOG | test_accuracy, test_domains, a:same_bits | kept | kept: runs |

## B. Fits

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P15 | A fit that says `converged` is at a maximum of the exact likelihood (it expects to gain under 0.002). All that it reports is from the exact likelihood. Fixed parameters stay fixed, and an estimate on a bound is flagged. | README; api.md, Fits | c:optimizer_survives, test_fit | **broken**: most of fits/, numbers/one_very_noisy_row_ruins | **broken**: fits/the_bound_on_the_ratio, fits/the_bound_on_the_smoothness |
| P16 | A fit's result does not depend on the order of the rows, or on units. *Narrowed:* "the order of the rows can decide which peak is found"; small anisotropic fits try several angles, and warn. | CHANGELOG, Fixed; models.md, Tests and intervals | test_combinations, test_schema | **broken**: fits/the_order_of_the_rows; search case 331188277:95 | **broken**, *carried over*: the order of the rows once decided whether [a strong trend](../bugs/endless-range.md) converged, and that bug is open |
| P17 | A fit needs no client, and survives the loss of any node, its driver and the leader included. It submits refused evaluations again. | api.md, Fits; ARCHITECTURE, A fit; promises.md §3 | c:optimizer_survives, a:one_loss, a:like_its_twin | **broken**: hangs/one_reboot_ends_a_fit | kept: runs (1,777 fits) |
| P18 | A node that takes over a fit replays it, with the same bits on every CPU: faults do not change a fit's result. | ARCHITECTURE, A fit; scale.md | a:same_bits, test_fit, large_losses.py | **broken**: numbers/the_gradient_depends_on_the_gang | kept: audit (474 fits). The false retry of P9 changes last digits, and was not tried on a fit |
| P19 | The search goes round a point that is `not_positive_definite`, `inaccurate` or `too_large`, and stops at `max_evaluations`. | api.md, Fits | c:optimizer_survives (`inaccurate` only) | **broken**: fits/refused_points, fits/a_trend_is_fitted | **broken**: fits/a_strong_trend |
| P20 | Standard errors (expected or observed), profile intervals, `aic` and `degrees_of_freedom` are as defined. If the likelihood is too flat for one, a warning says so. | api.md, Fits; models.md | test_mean, test_hypotheses; a:like_its_twin | **broken**: fits/a_profile_interval, fits/the_ratios_interval, numbers/reml_standard_errors | kept: audit (only against the same fit without faults). *Carried over*: cases |
| P21 | A test's statistic is twice the loss between the two maxima, and its p-value follows the table of null distributions. A test with no known distribution is refused. R's `anova` does the same. | models.md, Tests and intervals | test_hypotheses, test_r | **broken**: fits/a_true_nugget, fits/true_isotropy, fits/anova | **broken**: fits/anova_misses_an_effect_of_the_day_in_degrees, fits/a_hypothesis_beyond_double |
| P22 | A fit keeps its centre, noise, replicates and columns; folds, predictions and `--fit` use those. Data with no centre is refused without one. | models.md, Anisotropy; data.md; CHANGELOG | test_schema, test_python_schema | **broken**: clients/new_points_ignore, clients/a_term_tied, clients/numeric_codes | **broken**: clients/a_northing_first, clients/a_cap_by_the_maximum, clients/a_wide_matrix_hides_a_cap_by |

## C. Maps, validation and draws

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P23 | Every predicted mean and variance is within `mean_error_bound` and `variance_error_bound`, at all sites, for maps, listed sites and leave-one-out, with a row for each site in order. | maps.md; api.md, Kriging | c:right_map, a:right_map, test_maps, test_predict | kept | **broken**, *carried over*: leave-one-out gives [`inf` for a huge variance](../bugs/huge-variance-left-out.md): test_maps |
| P24 | A map's variance is never too small, and at most 1% too large unless a warning says at how many sites and by how much. Listed sites by the whole factor: within 1e-4 of a measurement's variance. | maps.md, How accurate | test_noisy_maps, test_maps; a:right_map (never too small) | **broken**: numbers/one_very_noisy_row_inflates | **broken**, *carried over*: as P23 |
| P25 | Draws have the conditional distribution, with the doubt about the mean: exactly up to 2,000 sites, else within about 0.5% (2% in volumes), or with a warning. A seed gives the same draws, folds and simulated file. | maps.md, Draws; `--help` | test_draws, test_validate; a:same_bits (the seed) | kept (the seed); the distribution: not checked | kept: audit (only the seed). *Carried over*: corners (only in the plane), test_draws |
| P26 | Regions, exceedance, intervals and validation scores are as defined. Folds, groups and blocks predict each row from other data only. | maps.md | test_validate, test_python | **broken**: clients/regions_of_a_raster | kept, *carried over*: cases, test_validate |
| P27 | A result's file is on two disks before its evaluation is saved, has the same bytes from every node, and stays until its owner deletes it. A cancelled map leaves no file. | api.md, Kriging; maps.md; operations.md, The data folder | c:right_map, a:never_changes, a:never_vanishes, a:once_for_each_key, a:tidies_up | kept | kept: runs (1,937 maps) |
| P28 | New sites do not change each other's predictions, and cannot be deleted under a prediction. | CHANGELOG, Fixed; api.md | test_schema, test_account | not checked | kept, *carried over*: corners |
| P29 | Warnings reach the user in the shell, `--json`, HTTP, Python and R. | maps.md; api.md, Kriging | test_warnings | not checked | kept, *carried over*: test_warnings |

## D. Lost nodes and cut links

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P30 | Each tile update is applied exactly once, through crashes, pauses and network cuts. | brief; promises.md §2 | c:exactly_once, a:same_bits (the checksum), schedules.rs | kept | kept: runs (8,838 results saved after a loss) |
| P31 | If any one node is lost (killed, restarted, paused, cut off, wiped, out of disk), the evaluation still completes. *Narrowed:* on three nodes or more; and work may end as `too_large` if the survivors lack the memory. | brief; promises.md §3; operations.md | c:one_loss, a:one_loss, test_silence, large_losses.py | **broken**: hangs/one_loss_hangs, hangs/one_hung_disk (two), hangs/one_full_disk (two), hangs/one_reboot (two), hangs/one_lost_node | kept: runs (8,838 results saved after a loss) |
| P32 | The same node dropping out again is the same loss. | brief; checker's README | c:one_loss, a:one_loss | **broken**: hangs/one_restarting_node (two) | kept: runs |
| P33 | With more losses the evaluation is refused as `nodes_lost`, retryably, and can be resubmitted. `cholla fit`, Python and R do that by themselves. | brief; promises.md §3 | c:losses_are_real, c:all_work_ends, a:one_loss; the clients: nothing | kept (the clients once each, by hand) | kept: runs (61 refusals; not the clients) |
| P34 | A cut link between living nodes is no loss, and refuses nothing. *Narrowed:* after eight restarts for cuts, `unavailable`. | brief; promises.md §3 | c:losses_are_real, a:one_loss, test_links; the eight: nothing | kept; the eight restarts: not checked | kept: checker (not the eight restarts). *Carried over*: test_links |
| P35 | A node that is merely busy is not counted as lost. | checker's README; ARCHITECTURE, When a node is lost | c:losses_are_real | **broken**: hangs/*_evicts_sound_nodes (two), security/refused_requests | kept: runs |
| P36 | Survivors keep their own tiles, and rebuild only the lost node's, bit for bit. | promises.md §3; ARCHITECTURE | a:same_bits; how much is redone: only `bench/` | kept (the bits); how much is redone: not checked | kept: runs (the bits; not how much is redone) |
| P37 | All accepted work ends. If the whole cluster stops, unfinished work goes on when it starts. | promises.md §3; operations.md, Day to day | c:all_work_ends, a:all_ends | **broken**: hangs/*_hangs_any_gang (three), hangs/one_full_disk_hangs | **broken**, *carried over*: as P54, an upgrade fails work at the limit of memory. Otherwise kept: runs |
| P38 | Every node serves the whole API. With one node in trouble the others keep acknowledging. Without a quorum a node says `unavailable`, and does not hang. | api.md; promises.md, When the quorum is gone | c:keeps_serving, c:never_hangs | kept | kept: checker (350,383 exchanges) |
| P39 | A healed, restarted or wiped node rejoins by itself, with the same command. No node panics or exits, and none answers `internal`. | operations.md; api.md, Errors | c:nodes_return, a:stays_up, a:deserved_refusal | **broken**: lost-data/one_seed_that_ran_alone, numbers/tiny_values | **broken**: lost-data/an_emptied_node_joins (two), lost-data/emptied_seeds_join, lost-data/a_voter_that_advertises_anew |
| P40 | The cluster goes on by itself in each case of the table "When there is no quorum", and where it waits it names the voters that it waits for. A voter that is ready votes. | operations.md; api.md | c:nodes_return, test_recovery | **broken**: lost-data/a_retired_leader, lost-data/one_failed_disk | **broken**: lost-data/a_shutdown_that_waits, lost-data/a_seed_on_loopback, lost-data/a_voter_that_advertises_anew, lost-data/voters_that_move |
| P41 | A node whose disk is full goes on computing, and uploads pass over it. | operations.md, The data folder | c:one_loss, a:one_loss, a:stays_up | **broken**: hangs/one_full_disk (two) | kept: runs |
| P42 | `cholla leave` finishes the node's runs, hands over its copies and its vote, and is no loss. SIGTERM does so within 20 s. A node that is added joins. | operations.md, Day to day | test_service; SIGTERM: c:one_loss, a:one_loss | **broken**: lost-data/leave (four) | **broken**: a node that is added can join a restored copy (lost-data/an_emptied_node_joins_a_copy) |
| P43 | A stalled evaluation or fit says what it waits for. | api.md; operations.md | test_service (a dataset only) | kept (in the hangs of P31) | kept, *carried over*: stalls (17 evaluations and a fit), test_progress, cases |

## E. What is saved

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P44 | Nothing is acknowledged before it is on two nodes' disks: results, submissions, fits, datasets. Nothing is acknowledged without a quorum. *Narrowed:* a cluster of one, or a restored one until a second node joins, saves once and says so. | brief; promises.md §4 | c:needs_quorum, c:never_vanishes, disks.rs | **broken**: lost-data/upload_near_the_quota, lost-data/former_voters | **broken**: lost-data/an_only_seeds_old_disk |
| P45 | What was acknowledged survives the loss of any one node or disk, and a loss of power on all. | brief; promises.md §4 | c:never_vanishes, a:never_vanishes | **broken**: lost-data/one_old_disk, lost-data/recover_discards | **broken**: as P44; and what a node saves after it has joined a restored copy never reaches the cluster |
| P46 | What has ended (an evaluation, a fit, a file) reads back with the same bits from any node, for ever. | api.md, Evaluations; promises.md §5 | c:never_changes, a:never_changes | **broken**: lost-data/a_flipped_bit | **broken**: as P58. *Carried over*: [a flipped bit](../bugs/flipped-bit-in-an-answer.md) can make an answer unreadable |
| P47 | A disk that comes back empty, old or torn erases nothing: it catches up before it votes or answers. | promises.md §4; operations.md | c:never_vanishes, fences.rs, test_recovery | **broken**: lost-data/one_old_disk, lost-data/former_voters | **broken**: lost-data/an_only_seeds_old_disk, lost-data/an_old_disk_beside_an_empty_one, lost-data/an_emptied_node_joins (two), lost-data/emptied_seeds_join |
| P48 | Wiped seeds never found a second cluster that denies saved results or gives their ids out again. *Narrowed:* a bare `cholla node` may, and then halts when an older node calls; neither record is overwritten. | brief; promises.md §4; operations.md, A second cluster | test_founding | **broken**: lost-data/one_empty_disk, lost-data/former_voters | **broken**: lost-data/a_second_cluster_serves_beside_a_restored_one_without, lost-data/abandoned_machines_serve |
| P49 | There are three copies of each file. Lost or damaged copies, and lost voters, are replaced without an operator. A damaged copy is never served or computed on. | promises.md §4; operations.md, The data folder | a:tidies_up, a:never_changes, a:right_number, test_scrub | **broken**: lost-data/a_damaged_copy | kept: audit (2 disks with every file damaged) |
| P50 | A deleted fit never returns, nor does its id. A deleted dataset takes no more work, and its fits keep their results. Neither can be deleted while at work. | api.md | c:stays_deleted, a:stays_deleted, test_operations | kept | kept: runs (8,062 deletions in the checker's). *Carried over*: corners |
| P51 | Deleting a dataset erases every copy, unless another owner has the same file; a node that is down erases its copy when it returns. So are a failed upload's copies. | operations.md, The data folder; `--help` | a:tidies_up, test_operations, test_account | kept | **broken**: security/an_old_folder_keeps. Otherwise kept: audit |
| P52 | A backup holds every result, dataset and token acknowledged before it began, is of one moment, and appears only when complete. If it cannot be made it fails and says why. | operations.md, Backups | a:never_vanishes, a:never_changes, a:all_ends, test_backup | **broken**: hangs/one_silent_node, security/one_fit_breaks | kept: audit (55 backups made of 55 tried, 8 restored), test_backup |
| P53 | A restored cluster has all of that, at any addresses. Issued tokens stay valid, revoked ones stay revoked, and unfinished work goes on. A damaged backup is refused. | operations.md, Backups | a:keeps_out, a:restored_work_goes_on, test_backup | **broken**: hangs/a_restore_fails, lost-data/a_model_computes_on_other_data | **broken**: security/a_restore_revives, lost-data/abandoned_machines_halt_a_successor |
| P54 | An upgrade from fd1a3f4 on keeps every result, dataset and token, even if killed meanwhile. Nodes of different builds refuse each other; an older release leaves a converted folder alone. | operations.md, Upgrading | test_upgrade | kept (28 upgrades with kills) | **broken**: a cluster whose voters go by [second addresses](../bugs/address-of-another-node.md) does not start (lost-data/a_voter_that_advertises_anew). *Carried over*: [work at the limit of memory fails](../bugs/upgrade-at-the-limit.md), and test_upgrade passed |
| P55 | `cholla recover` loses only what the lost voters alone had, and a former voter that returns joins. | operations.md, When there is no quorum | test_recovery | **broken**: lost-data/recover_discards | kept: checker (4 recoveries), test_recovery |

## F. Order and retries

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P56 | Each fit sees its evaluations in the order submitted: `seq` counts 0, 1, ..., and no outcome (failure or cancellation either) shows before all earlier ones. | brief; promises.md §5 | c:in_order, a:in_order, test_service | kept | kept: runs (96,502 saved results) |
| P57 | A POST that is sent again under its key, to any node, has one effect. The same key with another request is a `conflict`. An owner's last 100,000 keys are remembered. | api.md, Retrying | c:once_for_each_key, a:once_for_each_key; the 100,000: nothing | **broken**: by hand: one key cancelled two different fits | **broken**: lost-data/a_late_try_opens. Otherwise kept: runs (17,274 keys sent again in the checker's; not the 100,000) |
| P58 | A read shows all that was acknowledged before it, on any node. | promises.md §5 | c:never_vanishes, a:never_changes | **broken**: lost-data/former_voters | **broken**: as P44, P47, P48 and P53 |
| P59 | Cancelling stops a fit's evaluations and its search within seconds. What is saved stays. | promises.md §6; api.md | test_sharing, test_account; c:in_order | **broken**: memory/one_task_holds | kept, *carried over*: cases |

## G. Analysts and security

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P60 | Every request but `/v1/ready` needs a token. Tokens, quotas, backups and `leave` are for operators only. | api.md | c:needs_token, test_service | kept (the token); operators only: not checked | kept: runs. *Carried over*: test_access |
| P61 | An analyst sees and changes only what was made under their name, over the API and on the page. | promises.md §6; operations.md, Watching | a:keeps_out, c:keeps_quota, test_service, test_page | kept (568 attempts over the API) | kept: runs. *Carried over*: test_page |
| P62 | A revoked token works on no node, and its downloads end. A revoked name's work passes on only with `inherit`. An expired key gives no token away. | api.md; promises.md §6 | a:keeps_out, test_access, test_account | **broken**: security/revoked_token | **broken**: security/a_restore_revives |
| P63 | Only the secret admits a node. Strangers and hostile bytes, on either port, crash nothing and keep nobody out. | operations.md; api.md, Limits | test_fuzz, test_fuzz_members, test_operations | **broken**: security/stranger | kept, *carried over*: cases, test_fuzz, test_fuzz_members |
| P64 | Other users of a node's machine cannot read its folder or its logs. A backup holds neither the secret nor the first token. Nodes listen on loopback unless told otherwise. | promises.md §6; operations.md | test_access | **broken**: security/restore_leaves | kept, *carried over*: cases, test_access |
| P65 | With TLS asked for, the API, the page and the traffic between nodes are encrypted, and clients verify the certificate. | operations.md, TLS | test_tls, test_operations | **broken**: security/clients_given_https | kept, *carried over*: one case, test_tls |
| P66 | One analyst cannot stall the others: each has the stated share of nodes, workers, queue, uploads, waiting requests and connections. *Narrowed:* not against several together, nor a flood of packets. | brief (a dozen analysts at once); promises.md §6; operations.md, Shares | test_sharing, test_siege, test_account | **broken**: memory/small_evaluations, memory/one_analysts_run, memory/slow (two), memory/anothers_map | **broken**: hangs/a_search_is_charged |
| P67 | Quotas (`storage`, `datasets`, `fits`, `optimizers`, `seconds`) are never exceeded beyond accepted work, nor used up by what is gone. A change takes effect on every node at once, and a refusal names the limit. | operations.md, Quotas; api.md | c:keeps_quota (fits), a:keeps_quota (datasets, storage), test_sharing | **broken**: memory/quotas_refuse, memory/the_seconds_quota, memory/one_validation | **broken**: memory/a_loop_of_fits, hangs/a_search_is_charged, memory/a_map_counts_twice, memory/draws_within |

## H. Memory and scale

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P68 | A node's process never has more resident than `--memory`. | operations.md; `--help`; CHANGELOG | a:stays_up, test_memory, test_account, test_siege | **broken**: memory/a_map_takes, memory/a_smooth_layer, memory/deleted_datasets, memory/a_restart, memory/fit_options, memory/one_request | kept: audit (504 of 700 MiB). *Carried over*: cases; the fit that once passed 8 GiB [stayed 70 MiB below it](audits.md#at-1f16711), in one run |
| P69 | Work that cannot fit is refused as `too_large`, with both sizes, and the node lives. Work that outgrows its forecast is stopped, and asks for more room. | operations.md; api.md, Errors | test_memory, test_bad_input | **broken**: memory/a_node_passes_its_cgroup_limit | **broken**: memory/too_large_names_less. *Carried over*: as P54 |
| P70 | Ended, stopped and cancelled work gives its memory back: an idle node holds no reservation. | operations.md; audit.md | a:tidies_up, test_memory, large_losses.py | kept | kept: audit |
| P71 | Receive buffers stay within `--receive-budget`, however wide the fan-out, and so below 4 GB. | brief; operations.md; ARCHITECTURE §4 | test_cli (three nodes), scale.rs | kept (50,000 sites on 36 nodes, with a loss) | kept, *carried over*: [8 evaluations on 36 nodes](audits.md#at-1f16711), each by its own report (not the sum of those that ran at once) |
| P72 | Diagonal and panel tasks are not starved behind updates. | brief; ARCHITECTURE §4 | only `bench/` | not checked | kept, *carried over*: corners (all double) |
| P73 | The task graph is symbolic and never unrolled; tiles are block-cyclic, a task runs where its output lives, and a transfer has the consumer's precision. The system is in Rust. | brief; ARCHITECTURE §3, §4 | graph.rs, schedules.rs | not checked | kept, *carried over*: corners (only the places of tiles and tasks) |
| P74 | Matrices of 50,000 to 150,000 run on up to 1,000 small nodes, and a dozen analysts' concurrent fits at 800,000 sites on 512 nodes all end. | brief; scale.md | only `bench/`, test_domains (16 nodes) | **broken**: hangs/a_second_pass, on a dataset of the benchmark; on 512 machines one analyst went unanswered | **broken**, *carried over*: [the unanswered analyst](../bugs/unanswered-analyst.md) is unexplained |
| P75 | A report gives bytes moved, idle time and wall-clock time. | brief; api.md, Evaluations | test_cli | kept (that they are there) | **broken**: hangs/a_restart_with_a_clock_ahead |
| P76 | What `cholla plan` says will fit is admitted, and no more. | `--help`; api.md, Evaluations | test_plan (one node only) | **broken**: memory/plan_says | kept, *carried over*: test_plan, cases |

## I. Interfaces

| | Promise | Source | Checked by | At 04f2766 | At 740725f4 |
|---|---|---|---|---|---|
| P77 | Every refusal has the documented code, status and `retryable`. Bad input is `invalid_input`, and names the row and column or the field. Unknown fields are refused. | api.md, Errors | c:deserved_error, a:deserved_refusal, test_bad_input, test_fuzz | kept (under faults); bad input: not checked | kept: runs (2,173 unsound requests in the audit's). *Carried over*: corners |
| P78 | The stated limits are accepted and enforced: 4 GiB and 25 million rows, 4,096 listed sites, 100 covariates (api.md still says 24), 10,000 draws, bodies, keys, and a `wait` of 300 s. | api.md, Limits; data.md; maps.md | test_fuzz, test_large_files, test_account | **broken**: hangs/a_fit_of_many_sites, hangs/a_slow_link_can_never | kept, *carried over*: corners, cases (not 4 GiB, 25 million rows or 300 s) |
| P79 | Lists are complete, in pages or streamed. A long answer that fails midway ends with a closed connection, never as a short success. | api.md, Limits | test_account; a:never_vanishes (unpaged) | kept (unpaged) | kept, *carried over*: corners (pages) |
| P80 | `/v1/openapi.json` describes every field. Metrics, `status`, traces and the page show what happened. | api.md; operations.md, Watching | test_service, test_operations, test_page | **broken**: hangs/a_restarted_evaluation | **broken**: as P75 |
| P81 | `--json` prints one JSON object, on failure too. A local cluster leaves no process behind. `cholla up` brings the same cluster back from the same folder. | `--help` | test_cli | **broken**: lost-data/cholla_up_twice, lost-data/a_refused_restore | kept, *carried over*: cases, test_cli |
| P82 | `--out` and `--map` appear whole or not at all, and a name that promises another format is refused before any work. | data.md; CHANGELOG | test_cli, test_validate | not checked | kept, *carried over*: corners |
| P83 | CSV, gzip, Parquet, data frames, points and rasters all give the same model. Dropped rows are counted aloud. Text is a factor, and an unknown level is refused. | data.md | test_data, test_python_data, test_r | **broken**: most of clients/ | **broken**: twelve open cases of rasters in clients/ |
| P84 | New sites in another coordinate system are projected and come back in their own. A saved map has every layer, in the right place. | data.md | test_python_data, test_r | **broken**: clients/new_sites_in_another_system, clients/an_uneven_raster | **broken**: clients/fine_axes_that_were_converted, clients/a_northing_first |
| P85 | The command line, Python and R repeat an unanswered request on other nodes, with one effect. What still fails is a typed error. | clients' READMEs; api.md | test_failover, test_cli, test_python | **broken**: hangs/a_suspended_fit, hangs/a_large_map, clients/clients_return_minus_infinity | kept, *carried over*: cases, test_failover |
| P86 | A fit that Python saves or pickles loads anywhere, and predicts and validates as before. Batches and threads get their own answers, in order. | Python's README; CHANGELOG | test_python, test_python_data, test_python_schema | not checked | kept, *carried over*: corners, test_python. A pickled estimator predicts, but must be [given its cluster](../bugs/token-in-an-estimator.md) for a new fit |
| P87 | The commands of the README, the tutorial and data.md run as written. The Slurm job outlives a node, and the systemd unit is sound. | README; tutorial.md; operations.md | test_tutorial, test_deploy | **broken**: hangs/one_dead_machine | kept, *carried over*: test_tutorial, test_deploy, cases |
