# Tests and promises that changed from 04f2766 to 4f559c5

> A verdict on each test and promise that has changed since 04f2766.

Someone who wrote none of it read every line that was changed in or taken from a test, and every line that was added to an old Python test.
Where a Python test's assertion or workload had changed, its old form was mostly run against the new program. The Rust and R tests were only read.
[An earlier reading](second-reading.md#the-tests-that-were-changed) covers some of the same.

## Weaker, and mended

| Test | What was lost | Now |
|---|---|---|
| `test_gradients_are_within_their_bounds` | A long gradient could be off by 1e-4 of its length, which is up to 1.5 standard errors in these cases, in place of 0.01. Other seeds need that; these do not | The usual cases have 0.01 again, and pass |
| `a_netcdf_files_system_is_overlooked`, `units_of_coordinates_are_overlooked` | Four inputs in km must be refused, where they had to be answered. A wrong number still fails, and so does a refusal of any other input. No release answered them rightly | Both also check the answer once the refusal's advice is followed, and pass |

Axes in km without a system are ambiguous. R's columns of the class `units` mostly are not, so that refusal is a cost. [Converting them](../bugs/units-of-new-coordinates.md) gave wrong numbers in silence.

## Weaker, with a reason

| Test | Verdict |
|---|---|
| `test_wiped_seeds_found_nothing_and_catch_up` | It now runs `cholla recover`. The old test passes on 04f2766 and fails now. What it asked for [could lose results](../bugs/suspended-voters.md). The gate's unit test changed with it |
| `test_scipy_climbs_*` | The old test fails: at the range's upper end twice the fall is 13.4, not 3.84. That is the documented allowance for an absorbing mean. That end is only held above 100; five others are exact |
| `a_small_node_fails_the_fits_*` | It ignores an error after the first evaluation, which the old form saw only by a race. It still shows the bug on b036878 |
| `test_a_valid_range_is_in_stored_or_in_true_units` | A packed layer after arithmetic is refused, and must be answered without its attributes |
| `one_loss_hangs_*`, removed | No test in the repository sends a tile longer than a frame through a whole cluster. The original was run, and was right |
| `sizes_are_bounded` | Too many rows are tried on `check`, which uploads use, and no longer on `from_csv` |
| `test_warnings.py`, the warning in `draws.rs` and `test_memory.py` | The old warning is gone: such draws are [right or refused](../bugs/smooth-draws-in-a-volume.md). Another warning takes its place |

## As strict, or stricter

| Test | Verdict |
|---|---|
| `tests/checker` | No rule was loosened. It has a new rule and new faults, and an exit on a full disk now counts. Each dataset has the whole patience at the end. But `first_disk` is never drawn by default, and it gives the node three seeds, so it avoids [the open bug](../bugs/old-sole-voter.md) |
| `tests/combinations` | Stricter: no warning excuses a fit, and a warning on variances excuses only what it says. The third refusal is of cases that used to be left out. The old version passes too |
| `tries_of_an_upload_make_way_for_each_other` | The old one asked for the bug: a try that wrote uncharged. It no longer has a try that ends after it was told to make way. On a cluster, six such pairs each gave one dataset, charged once |
| `free_ports` | It only adds a claim on each port. No limit, wait or workload changed |
| The siege | Four threads in place of one. It passes with one too |
| `a_second_pass_*` | Other data. It reaches a second pass with 126 probes and 100 covariates on 4f559c5, but does not assert that, and does not show the bug on 04f2766 |
| `a_gradient_with_many_covariates_*` | Other units. It still shows the bug on 04f2766 |
| `a_gradients_verdict_*`, `small_evaluations_*`, `one_lost_node_gets_*` | As in the earlier reading. The originals are right too |
| `deleted_datasets_*` | Stricter: it goes on to 30,000 rounds on a slow machine |
| The other cases of the clients | Stricter: a refusal of sound input fails. The open case of stale attributes was given a system so that it still shows its bug |
| `test_an_admitted_evaluation_that_outgrows_*` | It is now refused before it begins, and so no longer tests its name. The test after it does |
| `test_maps.py`, the rest of `test_founding.py`, R's `optim` | The same refusal comes earlier; a second cluster is founded on purpose; the start stays in its domain |
| `rounding.rs` | Other models, with the same assertions. The test of measured expansions went with its code, and its model must now pass at once |
| `a_climb_ends_where_*` | Turned round, rightly: a climb that still expects a gain has not converged |
| `selected_rows_are_exact` | Its function is gone |
| The other Rust tests, and `bench` | New fields and names, more seeds, or tighter limits |

## Promises that got weaker

No promise in [the list](../../tests/promise-list.md) has been reworded since it was added. These are from `promises.md`, `api.md` and the README. *Tried* means on both programs.

| Now | Were the old words true? | Is the program worse? |
|---|---|---|
| Three nodes or more accept only what fits without the largest | Yes, but a loss could then end the work | **Yes, in capacity.** Tried: three nodes of 1 GiB admit 16,000 sites in all double, where they admitted 20,000 |
| Three wiped voters of five wait for `cholla recover` | They caught up by themselves, unsafely | **Yes, in availability.** Tried |
| From 20,000 sites the last digits depend on the fit's earlier points, and on its predictors not being lost | Yes | **Yes, within the bound.** Tried: 3e-11 apart, where the bits were equal |
| Very smooth draws may be refused; a map is refused if it *might* exceed the quota; `leave` must spare two nodes | They were answered with a warning; refused only if it did; lost the cluster | More refusals. Not tried |
| Fits of an earlier release, or begun on one or two nodes, have no spare | No: no fit had one | No. Tried: such a fit ran on after a loss under both |
| Flipped bits in a number being made, a gradient's sums or an answer on its way are not caught | The old words took more on trust, and "checksums guard the results" was false | No, by [the counts](../bugs/flipped-bit-in-a-node.md). Not tried again |
| Eight restarts for dead nodes, or ten minutes without needed ones, end as `unavailable` | There was no end, or a final `too_large` | No |
| A borrowed tile may be made twice, and one result is kept | Yes | No: each update is still applied once |
| A `loglik`, the information or an interval's end may be withheld; standard errors under REML can be further off | No: they were wrong, or beyond 1e-8 | No. The last was tried |
| Leave-one-out may give `inf` for a huge variance | No: the test's case was refused as not positive definite | No. Tried |
| "Neither cluster's record is overwritten" has gone from `promises.md` | Of two clusters, yes | No. `operations.md` still says it, and it is tested |

Of the eleven open cases, ten were run on 04f2766. Eight showed a bug there too, and the fit on the bound of the ratio ended lower there. **Two known issues are new:**

- A layer that the user scaled and rounded, and axes that the user converted from km, were read rightly. They now give wrong numbers in silence. It is the price of [believing attributes](../bugs/rasters-computed-on.md), whose neglect was also silent.
- R's `anova` found the plain effect of the day, and now [misses it](../bugs/days-and-strips.md).

## After 4f559c5

Someone other than its author checked each of these.

| Test | Change | Verdict |
|---|---|---|
| the checker's `copy_disk` | It waits until the node has stopped. It had once crashed on a file that vanished | The old test was wrong, and the new is as strict. The run that had crashed got past that copy, but was stopped before it was judged |
| `a_raster_is_decoded_twice` | A packed layer after `.where` must be refused, and the advice must give the dense reference | Weaker, for a documented cost |
| `an_added_layer_gets_the_bands_nodata` | It accepts a refusal whose advice gives the answer | Weaker. The refusals are an expected failure of their own |
| `test_a_valid_range_*`, `stale_attributes_*`, `anova_misses_*`, `messy/`, leave-one-out's huge variance, and two tests in the ledger | They follow their fixes | As strict, or stricter |

Two of those had lost a check after all. Both are back, and the program met them unchanged.

| Test | What was lost | Now |
|---|---|---|
| Leave-one-out's huge variance | The cluster's own prediction without row 0, at 1e15. A noise of 1e16 was tried only by Cholesky | `test_that_is_the_variance_at_its_site_once_it_is_dropped` has the old data, limits and default method. 1e16 is tried by both methods |
| `test_a_valid_range_*` | The refusal that a layer "has lost the scale" | It is asked for once the layer's file is gone. While the file is there, the same layer is refused for its invalid cells, which the test asks for too |

## After d533f34

Someone other than its author checked each of these.

| Test | Change | Verdict |
|---|---|---|
| the unit test in `allotment.rs` | Its scans compute where they slept, since a pause is [no longer charged](../bugs/pause-charged.md). The clocks can differ a little, so of 400 ms of work it asks that 380 be charged | As strict but for that 5%, as its reviewer proposed |
| `r_fits_empty_cells_that_terra_overlooks` | Five more rasters | Stricter |
| `coordinates_named_north_first_mirror_a_map` | `y, x` against a geometry must be refused, where the first fix answered | Another promise, for a [documented cost](../bugs/north-first.md). The review found three checks missing, and they were added |
| `doubts_of_a_layer_spare_sound_ones` | Five checks have gone with a fix that [was undone](../bugs/stale-marks.md) | **Weaker.** They are now an expected failure of their own, as `an_images_nodata_is_believed_after_arithmetic` is. d533f34 fails them too |
| `test_in_the_fitted_mean_of_a_map` | On a busy machine its flip once came after the map, which takes a tenth of a second. It now flips until one is caught, at most 20 times, and each answer must be right | The old test was wrong, and the new is as strict |
| the search in `test_rounding.py` | On another machine it met a prediction that was saved without its log-likelihood, as [it may be](../bugs/short-prediction-near-zero.md), and crashed. It now checks that the exact one is near zero, and that the prediction keeps its bounds | The old test was wrong, on d533f34 too. Other answers are judged as before. The review asked for a cap on such answers, which is 2%. Their coefficients and terms are not checked |

## After ff42fc08

Someone other than their authors checked these, as they stood at 366185af. Every change to an existing test was read. The names of all Rust, Python and R tests were compared at both commits,
and so were the bodies of the unit tests and the words of the promises. No Rust test, checker or audit was run for this review.

### Checks that had been lost

Each is back. Those but the last were run on the program of 1ddaf8cd, which met them.

| Test | What was lost | Now |
|---|---|---|
| `a_restore_fails_unfinished_work_as_too_large` | **It could no longer fail.** Two nodes began where one had, and in a trial two saved that work by themselves | The second voter is small: a new cluster of those two says `too_large`. The case demands that the work has no gang until the others start |
| four cases of an emptied node beside a copy | They took no answer for a right one, and a node can now refuse to start | It must say `saved` or `unavailable` |
| `an_old_disk_grows_a_second_history` | The old disk was always erased before the sound nodes came, so it never met them | It is erased only if its node has stopped and advised that. All four nodes must then have the results |
| `test_in_an_answer_that_the_ledger_holds` | The refusal had shown that the flip hit the ledger's copy | A voter's log must show it |
| `test_rasters.py` | It allowed 2e-8, where the cases that it replaced allowed 1e-8 | 1e-8 |
| `sound_rasters_are_refused` | R's reading of a mapping called `none` | `r_refuses_a_mapping_called_none` |
| `only_real_moments_are_counted` | It went with its parser, and nothing tried an impossible date | Rows of `test_files.py`, in all three interfaces |
| the audit's `one_loss` | It excused any `unavailable` after two faults, though losses now refuse nothing | Only the two documented refusals after many restarts. Tried on four made-up outcomes alone |

### What stays weaker

| Test | Change | Why |
|---|---|---|
| `a_copy_at_a_seeds_address_*`, `a_foreign_backup_at_a_seed_*`, the ledger's `a_seed_that_once_ran_alone_*` | Two restarted voters of three served beside a stranger. They now wait for an operator | The old tests were right, and the program [gives less](../decisions/cluster-identity.md#options-that-lost). They have since been [made to demand it again](../decisions/small-clusters.md#the-tests-that-had-expected-an-operator) |
| four cases of a disk from before the growth, their like in `disks.rs` and `test_founding.py`, the checker's `first_disk` | The disk caught up by itself. Now its node stops, and the test empties it | A node with a key is never the sole voter. They are stricter on denials, and weaker on going on: the same known issue |
| `a_restore_halts_for_one_that_can_never_lead`, `clusters_of_one_serve_side_by_side_*` | Some node served with no operator. Now none does | Each restore is a cluster of its own. Afterwards every node must serve |
| the halves with two voters of `each_voter_in_turn_can_be_wiped` and `a_disk_from_before_the_cluster_grew_*` | They need `recover` | An empty disk completes no majority. Every result is still demanded |
| 36 cases of rasters, now rows of `test_rasters.py`, and those that use `advised` | A sound raster in memory may be refused, if the advice gives the answer. So may, by its path, NetCDF that was saved from an image's bands | [A documented cost](../decisions/rasters-as-shown.md). The old 36 were run unchanged: 20 pass, 15 meet a refusal, and one gets a wrong number, as it did before. Of the 15, 12 used to pass |
| a band taken from its dataset (that one), `r_fits_empty_cells_after_a_step_in_terra`, a column called `north` that holds the x | They were expected failures. They now pass, though **the answers are as wrong as before** | [No design can prevent them](../../docs/promises.md#what-no-design-can-prevent) |
| `messy/` | If labels differ only in case or spacing, any refusal passes | Those are now refused |
| the record's tests of `condemned` | Nearly all ask as a node that erases unknown files too, so a deletion that is forgotten early passes | Only `no_repair_or_late_copy_*` still asked as a node that cannot read its ledger. Four more do so again |

Tests that had shown a needless loss only through `nodes_lost` no longer show it. *losses_are_real* still does, and P32 now names that rule.
Among the promises, P52 and P53 give up tokens across a restore, as intended. The manual had dropped "with any disk at all" while P47 still said so. Both now name the exceptions.

### As strict, or stricter

| Test | Verdict |
|---|---|
| the other cases in `lost-data/`, `hangs/` and `security/`, and the rest of `test_founding.py` | The same mistakes and pauses, with one secret in every key. `unauthorized` stands for a halt. Cases of a forgotten restore now give a node 15 s to answer, but demand `saved` of every one |
| *survives_losses*, *deserved_error*, `fit_losses.py`, `test_service.py`, the ledger's test of two losses | Stricter: no loss excuses a refusal |
| *losses_are_real* | It drops only the rule that two losses are a refusal |
| `blackout_and_destroy` | The same without zones. With them it is skipped only if five cannot vote |
| the wait for voters in `Lab` and in `settle` | Faults no longer meet the voters' first moves, which are new. `destroy_zone_as_voters_move` is there for that |
| the checker's schedule | It has more faults, so an old seed gives another order |
| `schedules.rs`, `ceiling.rs` | Each seed draws the same faults, and one loss has the same bounds. Two seeds in five also meet many losses. A shortage lasts for its whole task |
| three of the record's tests of a second loss | They now check the replay of an old log. `repairs.rs` has the new rule |
| two tests in `directory.rs`, and that of reading fifty million cells | They went with their rules. That of the shields became two |
| `combinations/` | Cases with effects take some numbers, but none that an older test names |
| later: `a_session_misses_nodes_that_join`, `one_small_node_has_draws_refused`, `a_fill_value_in_a_covariate_*` | Read only. A node still joins, the three nodes have the same memories, and `--missing=none` lets the same values reach the check |
| later: `test_r.py`, the audit's `keeps_out` | Read only. Every file of R's tests still runs, with no skip. No old token may open a restored cluster |

## After 9ca1d6ed

Someone who wrote none of it read every line that was changed in or taken from a test, up to e3556cff, the tests inside Rust's source files included. The Rust and R tests were only read.
No fault test has another seed, timing or limit, but for the two that come first here.

### Another workload, or weaker

| Test | Change | Verdict |
|---|---|---|
| `a_point_that_outgrows_its_forecast_*` | a nugget of 1e-6 for 1e-5 | As strict. The old point no longer outgrows. The assertions are the same, and they demand that the new one does. It was run, and passes |
| `test_upgrade.py` | nodes of 2 GiB for 1 GiB | The new archive has 80,000 sites. The older archives no longer show that they open in 1 GiB. All now have their files downloaded too |
| `a_late_try_opens_a_fit_that_was_refused` | marked `sometimes` | It failed to show once, under load, and showed in three runs of three since. Its fix will no longer be noticed by the suite |
| `a_review_finds_any_one_wrong_entry_of_a_rotation` | removed with `tile::review` | A rotation is now made twice. That finds a flipped bit, which the unchanged `multiscale_tampering.rs` plants there, but no error that repeats. The test against plain sums now has partial rotations too |
| `pairs_take_fewer_bytes_*` and the helper `compressed` in `low_rank.rs` | fixed point in place of three formats | The old limits stand. The new test allows 2.5 times the tolerance, so that tolerance is an aim and no bound. The check is what vouches |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `the_audit_of_a_remade_patch_*`, now `a_patch_that_read_a_wrong_quad_*` | The audit is no longer a task, so the old race cannot arise. The same bit is flipped, and must still stop the attempt |
| `test_cli.py`, the audit's `files_appear_whole` | `.tif` is now written, so `.nc` stands for a name that is refused |
| `test_a_long_file_reaches_a_whole_gang_*` | Members fetch numbers, so it demands three copies of the text and fewer than seven, where it demanded seven. Memory and bits are held as before |
| `a_voters_address_leads_to_another_node` | It waits for the node to join, since that node is never ready now. The verdict is the same |
| `test_both_keepers_*`, `fit_losses.py`, `spread_tests.rs` | Only names changed. The same nodes are harmed |
| `the_spread_margins_have_the_stated_confidence` | It follows the new Lemma 4a, to the same chance |
| `the_norm_is_that_of_the_gram_matrix` | It became `the_norms_of_weights_match_plain_sums` |
| `farfield/tests/{product,sampling,difference}.rs` | The bound has the tables' term, as the program's has. Entries and tables must together count each block once. More masks are compared bit for bit |
| `tile/src/tests/regression.rs`, `optimizer/src/tests.rs`, and those of `predictors.rs`, `distance.rs` and `notice.rs` | New interfaces, with the same limits and more assertions |
| `test_a_lopsided_shift_*`, `too_large_names_less_than_the_cluster_has` | Stricter: the standard error must be withheld, and the case must pass |

## After 007a1d86

Someone who wrote none of them read these changes, up to 1a836624. The old forms were not run.

### Another workload, or weaker

| Test | Verdict |
|---|---|
| `a_new_leaders_clock_lengthens_a_reported_time` | After a kill the report must be over 0.1 s, and no longer over 1. But a new case with a silent leader keeps the old limit, and both keep the upper one, which is the bug. Together as strict |
| `assert_same_gradient` of `test_large_panels.py` | Weaker than when it was new: the bound may be 1.2 standard errors in place of 0.6, since its margin grew. The true error is still held to 0.1 |
| `test_no_node_holds_half_the_rows_of_a_richer_model` | Weaker than when it was new: 16 nodes and 163,840 sites in place of 12 and 102,400, so half the rows are eight shares and not six |
| `stored.rs`, now `stored/main.rs` | A member holds its own share after ordering, so "no site is held" became "no further site is read". The twin with the same bits is now told to sample as a large problem does |
| The tests of orderers, of ordering ahead, and of `offers.rs` and `unsuited.rs` | Removed with their code. `stored/order.rs` holds the order to that of one node, under losses |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `test_fuzz_members.py` | Its nonsense has the new encoding, and each service must still understand some. `Errand` is not among them, as before |
| `an_heir_has_time_for_the_lost_members_part_too` | The same limits, for a gang of four |
| `test_the_shards_of_a_lost_orderer_*` | Renamed, with the same assertions |
| `farfield/tests/{product,difference}.rs`, `tile/src/tests/regression.rs`, `test_network.py` | New interfaces, with the same limits and more assertions |

## After 3b9f3e80

Someone who wrote none of them read these changes. An old form was run only where the table says so.

### Another workload, or weaker

| Test | Verdict |
|---|---|
| `test_unused_columns_take_no_memory` | Weaker than when it was new. It failed, and its file was doubled, so all three clients may now grow by 200 MB in place of 100. It still fails one that holds the file. The shell grew by 41, 94 and 105 MB for files of 50, 200 and 400 MB, so its growth is bounded |
| `a_nodes_part_of_the_graph_hardly_grows_*`, at e240fd11 | Still weaker, though less so than at f02fdf7d. It failed, as the median node's tiles grew from 302 to 359 where a tenth is allowed, and that median is no longer held. The other two medians and the third fullest node keep their limits, and the mean and upper quartile are new. The one sum of tolerances is counted apart, at most 3.25 reads for each node, so three nodes may hear from all, and not two |
| `an_outage_is_taken_for_faulty_memory` | The same verdict, a longer pause, and it must now pass. The old form waited for a log line that is gone, and passes too. Nobody has shown that the new form fails on a program with the bug |
| The test in `kronecker/src/knots.rs` | Weaker than when it was new: the bound may exceed the true error by 1e-10 in place of 1e-11. It must still hold, and meet the tolerance |
| `bench/losses.py --upgrade-to` | The old form was wrong: it asked two different releases for the same bits, which is not promised. The new one allows two answers, which must agree within their bounds |
| The test in `kronecker/src/distant.rs`; widths 1 and 3 in `lines.rs` | Removed with their code |
| The test in `tile/src/kernels/slots.rs` | Another interface. Four threads race for 125 slots and no longer for one, but a new test forces the race |

### As strict, or stricter

| Test | Verdict |
|---|---|
| `test_upgrade.py` | The same for every older folder. One of format 16 must answer its unfinished prediction, with the mean of a fresh one |
| `what_is_kept_of_calls_is_bounded`, in b5f42767 | The same encoder under another name, and the same limits |
| `pollutants_whose_units_are_a_billion_apart_are_refused` | It was removed for a test that does not use the shell. It is back, and passes |
| `the_spread_margins_have_the_stated_confidence` | The same limit on the chance, for the integrand of the new Lemma 4a, and a second claim. It is only as sound as that lemma, which this reading did not cover |
| `tampering.rs` | Stricter: a round's tile gets only the planted harm. Rebuilding it also spoilt its checksums, which alone could fail the check |
| `test_workspaces_are_set_aside_up_to_a_third` | Other exact numbers, since a lone node keeps 256 MiB less for receiving |
| `a_full_node_cannot_find_a_centre`, `one_analysts_run_keeps_anothers_fit_from_starting` | They seek the largest run that starts from 200,000 sites down, since 140,000 no longer fill the node. The verdicts are the same |
| `wild_noise.py` | As strict. `missing=none` only keeps the upload from refusing a wild value as a code for a gap. The cases, reference and limits are the same. Forty cases (seed 270731) were all answered, within 0.28 of their bounds |
| `millions.py` | Another algorithm. On 100,000 sites it is within 1e-15 of `exact/fourier.py` |
| `multiscale_tampering.rs`, `test_tutorial.py`, `test_network.py`, `test_large_panels.py`, and the other Rust tests | New interfaces or shared helpers, with the same limits and more cases |

## After 555d46dc: the reading of tables

Each change was read by someone who did not write it.

| Test | Verdict |
|---|---|
| `columns_that_are_not_wanted_tell_the_decimal_mark_too`, now `only_columns_that_are_wanted_tell_the_decimal_mark` | The old form demanded the bug: that an unused column settles `1,234`. The new one keeps both its checks with that column in use, and adds the refusal without it |
| `test_files.py`, "a zone only in the data" | As strict: one exact time, through all three doors. The old form read a date at new sites as midnight in UTC, for data in Tokyo. It is now midnight in Tokyo, 15 hours after the data's first time |
| `tests/messy` | Its truth took new times without a zone for UTC, and now takes them on the data's clock. Stricter in one way: R may no longer refuse a frame's text |
| `r_drops_the_zone_of_a_geopackage` | Its new times were meant in UTC for data in any zone, and now say so. The files of data, the right numbers and the limits are the same |
| `r_fits_empty_cells_that_terra_overlooks` | One layer has a true -128 five times among -12 to 12, which is now doubted as 128 already was. It said `missing = "none"` for all its rasters, which was weaker, and now says so for that layer alone |

## The shift under REML

| Test | Verdict of a reader who did not change it |
|---|---|
| `test_logs.py::test_a_fit_estimates_the_shift_with_its_error_interval_and_test` | The old one was wrong under REML: it demanded the maximum with the Jacobian of `n` rows for a density of `n - p` contrasts, which falls as `-p log(shift)` even for Gaussian values ([the bug](../bugs/surplus-jacobian.md)). The new one is as strict: the same data and limits, against dense algebra with `(n - p) / n` of the Jacobian. `loglik` is still held to the documented formula to 1e-8. Without REML nothing changed |

## With the clients' one reading

| Test | Change | Independent check |
|---|---|---|
| `a_northing_first_*` | `east, north` and `x, y` that are swapped must now be refused, in R too | Stricter |
| `r_fits_empty_cells_after_a_step_in_terra` | It demands the right cells, and not only a printed range. It passes at 555d46dc too | Stricter |
| `messy/` | `cholla_read()` may refuse a cell of over 4,096 bytes, since it uses every column. `relevel()` is not drawn for an ordered factor, which R itself refuses | None yet. Both changes make it looser |

## With the reader's own process

| Test | Change | Independent check |
|---|---|---|
| `one_analysts_table_keeps_all_others_from_memory` | It also runs on a node so small that the table must give way. Revocation moved to `a_tables_reader_ends_with_its_request_and_its_node` | Found weaker twice: it waited 200 s for 40, and then it passed on 555d46dc. With the pause that the check asked for, 555d46dc fails it |
| `reading_wide_parquet_files_outlives_its_request` | It demands the header within a quota of processor time | As strict |
| `only_labels_and_long_rows_need_more_memory_than_the_least` | It tested the guesses, which are gone. `a_long_table_of_numbers_needs_no_memory_for_work` measures the process | A check asked for that replacement, and has not seen it |

An independent check found it right that `test_domains.py` no longer demands all 16 nodes of each evaluation, but "over half" too weak. As it asked, the widest must now have 14.
`test_backup.py` looked for a leftover folder that is no longer made, and now looks for any draft. Nobody else has checked that, nor the rewritten `full_voters_keep_their_seats_and_stop_all_new_work`.

`a_map_is_saved_with_a_file_that_is_gone` once failed in its set-up. Its slow evaluation had tiles of one number, and so was refused as `too_large` within about a second, as by 555d46dc. It now has tiles of three, with the same assertions. Nobody else has checked that.

## A second look, at 92b835cf

Someone who wrote none of these changes judged them. "Now" is a build from shortly before that commit. What is not said to have been run was only read.

### Still weaker

| Test | Evidence | What would mend it |
|---|---|---|
| `an_upgrade_in_turn_refuses_a_repeated_upload_of_doubles` | The original, with real nodes of 3b9f3e80, still gets `conflict` twice. The new case asserts that difference, and guards only later releases. One identity for both spellings is impossible, but answering a repeat is not | A repeat under a key must be matched by the request's bytes, or by either spelling. The changelog has the upgrade step |
| `the_new_shell_cannot_predict_amid_an_upgrade` | The original still fails: with one of three nodes upgraded, all three say `unavailable`. That keeps P108, and the new case holds the shell to it. But its "upgraded node" is a whole upgraded cluster, so it does not show a prediction amid an upgrade from 3b9f3e80 | The shell must ask again without `map_only`. The changelog says to upgrade the nodes first |
| `test_no_node_holds_half_the_rows_of_a_richer_model` | The old form fails for one model of three: with replicates and effects the fullest of 12 nodes held 53,248 of 102,400 rows. The others held 36%. No promise says half | Loans must be bounded by the rows that the borrower already holds |
| The fit on sixteen nodes in `test_domains.py` | A fit's evaluations may have 9 nodes, and its widest 14, where each had 16. The old form was wrong on a busy machine, since admission leaves out slow nodes on purpose, as at 555d46dc. The memory's limits are the same, and a forced gang of 16 keeps that on bytes. A gang that is narrow for no reason would pass | A report must say which nodes were left out as slow |
| P109 | Its old words were false at 555d46dc too: ARCHITECTURE.md and maps.md had the exceptions. The new ones left out the product by every entry, which is now added | A known issue, with `a_model_in_time_has_all_its_rows_on_every_node` |
| `one_loss_hangs_*`, removed | Still nothing sends a tile longer than a frame through a cluster. It took 25 GiB, and no longer reached its cause. Not run | A new case. No fault is known |
| `a_review_finds_any_one_wrong_entry_*`; `low_rank.rs` | The code of both old forms is gone, so neither can come back. The verdicts [above](#after-9ca1d6ed) stand | A review of a rotation by another route; a rounding that keeps its tolerance |
| 36 rows of `test_rasters.py` | Sound rasters in memory may still be refused, though the advice must give the answer. Not run again | It is [a chosen cost](../decisions/rasters-as-shown.md) |

### Made stricter again

| Test | Evidence | Now |
|---|---|---|
| `test_unused_columns_take_no_memory` | In seven runs on 400 MB, Python grew by under 1 MB, R by 62 to 63, and the shell by 96 to 110. The shell sends eight parts of 8 MiB at once, and had grown by 94 MB on half the file | Python and R have 100 MB again, on the doubled file. The shell has 150: a smaller share of its file than at first, but **more bytes**. For 100 it must send fewer parts at once |
| `a_nodes_part_of_the_graph_hardly_grows_*` | The median was the wrong measure. Of 128 nodes, 45 have under 230 tiles and 68 have 353 to 381, so it jumps from 302 to 359 while the fullest falls from 447 to 381 | The fullest node's tiles are held to the old tenth |
| `messy/` | R itself refuses `relevel()` of an ordered factor, so that draw was wrong. The limit on a cell is in the manual, but any refusal by R passed | Those of a long cell and of like labels must name their cause. The shell may no longer refuse an unused long cell. The fixed seeds pass, and six cases with such a cell |
| `full_voters_keep_their_seats_*` | The rewrite demands that each ledger reaches its reserve, but nothing looked at the seats. 555d46dc has no reserve and cannot set it up, so this review has not seen it fail | The three full nodes must lose their seats. Ten runs of ten |
| `test_upgrade.py` | In 1 GiB, 19 of 22 archives pass. Lone nodes of formats 14 to 16 fail an evaluation; that of 14 is `too_large` for its 80,656 sites, as under 555d46dc | Formats 8 to 13 have 1 GiB again |
| the record's tests of `condemned` | Two assertions still passed if a deletion was forgotten early | They ask both ways. Only tests that forget on purpose accept an unknown file |
| `test_gradient.py` | 109444/55 and 87 withhold their information | Such a gradient is still held to its bound. The usual cases may withhold none, and other seeds about a tenth. Both cases pass, as do the usual ones |

### The old form was wrong, or the new one is as strict

| Test | Evidence |
|---|---|
| `a_shutdown_that_waits_for_each_node_*` | The old demand is impossible while SIGTERM gives up a seat and one disk may be old. The case itself shows that the last two save a result. If one returns from before that, the four see just what the old case showed them. The new form fails on 555d46dc and passes now |
| the checker's twins | Only `--upgrade-from`, which is new, drops any, and the manual lets last digits differ across an upgrade. It drops those of the new release too if they came before an upgrade's end, so *exactly_once* says nothing of losses amid one |
| `a_map_is_saved_with_a_file_that_is_gone` (7ef64d60) | It asserts that the validation still waits after the deletion, so a missed race cannot pass. It fails on 555d46dc and passes now |
| `a_former_voter_keeps_a_deleted_fit_on_its_disk` | Its control counts entries in place of seconds. The 30 s of grace hide nothing: it fails on 555d46dc. It also demands that the vote can return |
| `test_backup.py` | Its pattern covers the old name. The draft now has no name at all |
| `test-cells.R`, a bare date | The same trend and assertions, by `as.numeric(day)`. The bare term is refused on purpose, with an upgrade step, and `dates_in_a_frame_of_r_become_a_trend` demands that |
| `knots.rs` | The old form fails, with a bound of 5.83e-10 for an error of 5.58e-10. It left no room for the worst rounding, which a bound must include. The room is now 3e-11, and no longer 1e-10 |
| `assert_same_gradient` | The bound's margin went from 3 to 8.7 times the scatter, so 1.2 allows less scatter than 0.6 did. In six models the largest bound is 1.15, and the largest error 0.04 |
| `stored/main.rs` | A member that has helped to order holds its share by design. Set-up must still read no site, and the share is held below 4,900 of 9,000 |
| `an_outage_is_taken_for_faulty_memory` | By itself it proves little: it passed on 3b9f3e80, in one run. `a_paused_member_blames_memory_for_its_own_pause` holds the bug: it fails on 555d46dc and passes now |
| `test_scipy_climbs_*`, `test_wiped_seeds_*` | The first shows that the restricted likelihood does not rule out a range of 100, so the old end was wrong. The second asked for [what is unsafe](../bugs/suspended-voters.md) |

### What is skipped

The whole suite at 82146b84, as root with Debian's packages, skipped six tests and no case of `tests/bugs`. Three need `--data`. Three Rust tests are ignored for their size:
`on_a_thousand_cases`, `full_size` and `one_more_change_of_voters`. A case that cannot set itself up fails; only a missing program, right or memory skips it.
One open case is still marked `sometimes`: `steady_replacement_of_full_nodes_*`.

## After 1503f7b6

Someone who wrote none of these changes read each of them. What is not said to have been run was only read.

Ten cases left `open.txt`. Each was run: its old form passes now, and its new form shows the bug on 1503f7b6. So the program was mended, and not the case.
Three of those mends have a limit, which a new open case shows: rough fields far from the origin, draws from a singular matrix, and maps of a smooth panel.

### Looser than before

| Test | Verdict |
|---|---|
| `a_long_run_keeps_anothers_evaluation_from_memory` | The long evaluation may be `queued` as well as `running` when the short one ends. The old form raced with its restart. It must now also be saved |
| `test_what_it_cannot_do_is_refused_with_a_remedy` | Its last refusal needs 20,000 stations, since the filter now answers 2,100. A new test holds that answer to 1e-10, and demands the old refusal on a small node. It fails on 1503f7b6 |
| `layouts.py` | One default draw in twenty is now a solid, which may fall back and has eight times as long. Surfaces and layers are held as before |

### Checks that came back

Each passes.

| Test | What had been lost |
|---|---|
| `ordered_categories_are_compared_as_text` | Means within 1e-4 had replaced the comparison's log-likelihood within 1e-8. It now has both, for a file and a folder |
| `test_a_site_that_is_far_from_the_others_*` | The control at a value of 1e3, which must give no warning |
| `a_regional_outage_gets_a_large_panel_refused` | It looked at the report's method, and no longer at the state |

### No looser

| Test | Verdict |
|---|---|
| `a_nodata_that_looks_like_data_is_fitted`, `a_rounded_mean_without_a_name_is_fitted` | Their old inputs moved unchanged to cases that fail on 1503f7b6 and pass now, by a refusal. Their new inputs equal sound ones, and still fail |
| `test_every_finite_variance_is_given`, `test_so_it_is_in_a_stored_dataset`, `test_a_site_that_is_far_from_the_others_*` | They demand the right numbers where a warning had stood in. All seven cases fail on 1503f7b6 and pass now. Both warnings are still tested, on inputs that [hold-outs](../decisions/hold-outs.md) do not mend |
| `test_terms_may_rest_on_flagged_rows_alone` | Its expected failure moved to a test against 150 digits, since its own reference was off by 3.5 bounds. There it fails on 1503f7b6 and passes now. A noise of 1e90 is the new expected failure |
| `full_voters_keep_their_seats_*` | It demands that some voter has reached its reserve, which it did not at 1503f7b6. At 92b835cf it demanded that of all three, but one can lose its seat first |
| `deleted_datasets_fill_a_voters_memory_for_good` | The clock no longer ends it short of 45,000 rounds. Its folder is in memory where there is room |
| `test_unused_columns_take_no_memory`, ten rows of `test_rasters.py`, `a_prediction_is_refused_for_digits_that_do_not_fit` | Stricter: the shell has 100 MB again, a refusal no longer passes, and the control is back |
| The two cases on the files of rival recoveries | They fail after eight scenes without a holder, where they tried without end |
| The sound errand of `test_fuzz_members.py`, and the Rust tests | They follow new fields and signatures, or ask for more. Two tests of lineages moved, and keep their assertions |

### New unit tests, against undone fixes

Those of 1e458bc2, a73594d3, 0780b582, 1702f76c and 37e30351 had not been seen to fail. Their fixes were broken in 15 ways, one at a time, and a test caught each.
The test of 6e350694 fails once `check_room` empties nothing. For that, its four source files were built apart from the node, with stand-ins for the rest.

## After 0acc38db

The set-up of `test_a_key_that_has_expired_*` was loosened twice after it failed. [The bug behind that](../bugs/each-fit-goes-through-all.md) is mended, and the file is again that of 555d46dc.

`an_older_ledger_erases_a_dataset_*` and `a_recovery_erases_a_forgotten_dataset_*` now share their scene, in `tests/bugs/lib/_forgotten_table.py`. Their steps, waits and verdicts are the same.
The first also tries an upload that lacks only its `finish`, and no longer overlooks a refusal of its deletion.
`a_recovery_from_the_survivor_that_lags_is_refused_and_names_the_other` demanded one message of both nodes. The survivor must now give [its new one](../bugs/advice-to-give-up-sound-logs.md), which names the same node.
`a_late_survivors_advice_*`, `a_lagging_voter_follows_*` and `a_wiped_voter_follows_*` take their scene from `tests/bugs/lib/_refused_recovery.py`. Their steps, waits and verdicts are the same.
`anova_misses_a_plain_effect_of_the_day` asked for three of six p-values under 1e-4. Those took a short range as certain, which [was the bug](../bugs/false-days-and-stations.md). It now asks for five of six under 0.005: looser in the level, and stricter in the count.

A model that had written none of these changes then read them all.

| Test | Verdict |
|---|---|
| `anova_misses_a_plain_effect_of_the_day` | Looser in level, stricter in count, and acceptable: the old level was unfounded, and the first bug still fails it. The level was chosen with the fix, on the same seeds |
| `test_a_takeover_on_another_cpu_repeats_no_evaluation` | It missed its 80 s at a load of 130, and was made to go by progress. That was looser, and is undone |
| `sound_table_crashes_its_reader` | Its 24 tries had been cut to 6. They are 24 again |
| `voters_without_room_advise_a_recovery` | It overlooked any refusal three times. It now overlooks only the wait for other voters |
| All others | As strict, or stricter |

`one_validation_uses_up_an_analysts_quota` missed its 600 s in that same run. It usually takes 200 s, and is unchanged.
