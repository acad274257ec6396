# What became of the bugs that were known at 555d46dc

> What became of each of the 96 bugs and doubts that were known then.

A reading of that commit's documents, journal and tests listed 96 bugs and doubts, K1 to K96. This is their state at f8a83122. A model took it from the journal and from which tests are expected to fail, and ran none of them for it.
*Known issue* means that [the README](../../README.md#known-issues) lists it. Tests are cases of `tests/bugs`, or other tests by their name or file.

| K | What | State | Test, or reason |
|---|---|---|---|
| 1, 2 | A whole quorum goes back in time; a replaced cluster serves on | impossible to prevent | [why](../../docs/promises.md#what-no-design-can-prevent) |
| 3 | A node is ready before its copies | [mended](../bugs/ready-before-its-copies.md) | `disks_replaced_in_turn_as_each_node_is_ready_*` |
| 4 | A recovery erases files | [mended](../bugs/recovery-erases-files.md). What only lost voters had cannot be saved | `a_recovery_erases_the_files_*` |
| 5 | A snapshot has no check | [mended](../bugs/unchecked-snapshot.md) | `a_snapshot_that_has_changed_in_memory_*` |
| 6 | Fences rest on reasoning | now tested | `a_candidate_that_was_not_heard_at_the_gate_*` |
| 7 | A raster's empty cells are fitted | [mended in part](../bugs/unmarked-codes.md); known issue | `a_nodata_that_looks_like_data_is_fitted` |
| 8 | A false name mirrors a map | [mended in part](../bugs/false-names-and-types.md); known issue | `swapped_coordinates_of_like_sizes_*` |
| 9 | A flipped bit reaches an answer | [mended in part](../bugs/flipped-bit-in-a-node.md); known issue | `while_a_term_of_a_gradient_is_made` |
| 10 | A small fault in a mixing passes | [mended](../bugs/small-fault-in-a-mixing.md) for equal noise; [the rest](../../docs/method.md#12-what-is-open) is not proved | `so_is_a_fault_in_a_mixing_*` |
| 11 | A screening misleads | [mended](../bugs/screening-flags-sound-rows.md) as it was seen; others are known issues | `a_screening_flags_weeks_*`, `a_sensor_that_is_off_in_all_its_rows_*` |
| 12 | The shift's interval misses | [mended](../bugs/shift-near-its-pole.md) | `the_interval_of_a_shift_misses_*` |
| 13, 14, 23 | Bounds rest on estimates or hypotheses; whole sites have none | limits, which the README states. No wrong answer was seen | [trials](checks-of-the-numbers.md#three-doubts-looked-at-again) |
| 15 | No test notices a missing term | [mended in part](../bugs/untested-terms.md) | `likelihood/tests/terms.rs` |
| 16 | Codes for gaps are fitted | mended where they stand apart; the rest is K7's known issue | `one_small_negative_reading_*` |
| 17 | Rounding shrinks a variance | [mended](../bugs/blurred-variances.md) | `rounding_beside_a_close_pair_*` |
| 18, 93 | A mean and a variance seemed off | no bug | [trials](checks-of-the-numbers.md#three-doubts-looked-at-again) |
| 19 | A peak at the ratio's bound | known issue | `the_bound_on_the_ratio_*` |
| 20 | A peak below the least smoothness | [mended](../bugs/least-smoothness.md) | `the_bound_on_the_smoothness_*` |
| 21 | `inf` for a finite variance | [mended](../bugs/huge-variance-left-out.md) | `test_every_finite_variance_is_given` |
| 22 | A tiny range has no warning | mended | `a_nested_fit_in_time_does_not_say_*` |
| 24 | A clock ahead lengthens a time | [mended](../bugs/clock-ahead.md) | `a_restart_with_a_clock_ahead_*` |
| 25 | No end amid steady replacement | [mended in part](../bugs/steady-replacement.md); known issue | `steady_replacement_of_full_nodes_*` |
| 26 | Memory that is not counted | [mended](../bugs/ledgers-memory.md) for the ledger. [The rest](../bugs/outgrown-forecasts.md#what-is-open) has shown no overrun | `ended_fits_of_a_dozen_analysts_*` |
| 27 | A panic after SIGTERM | mended, with no test of its own | [not seen again](half-broken-runs.md#old-sightings-tried-again) |
| 28 | Work keeps others waiting | [mended in part](../bugs/long-run-keeps-its-memory.md); two known issues | `a_long_run_keeps_anothers_evaluation_*` |
| 29 | Cancelling takes long | [mended](tight-nodes.md) | `a_cancellation_interrupts_an_ordering` |
| 30, 31 | Two voters lose a disk | [mended](../decisions/small-clusters.md) for three nodes and for `cholla up` | `a_wiped_disk_stops_three_nodes_*`, `cholla_up_does_not_bring_back_*` |
| 32, 33, 34 | A voter moves, or a stranger has its address | [mended](../decisions/small-clusters.md), except for a wrong key | `voters_that_move_in_quick_turns_*`, `a_stranger_at_a_voters_address_*`, `a_voter_that_advertises_anew_*` |
| 35, 36 | A bare majority waits | impossible to prevent, though one of the last two may now return empty | [why](../decisions/small-clusters.md#where-waiting-is-the-only-safe-answer); `a_shutdown_that_waits_for_each_node_*` |
| 37 | A restore on every seed serves nothing | no bug: each restore is a cluster of its own | [why](../decisions/cluster-identity.md) |
| 38, 40, 42, 43, 44 | What the key, a folder above, a crowd or a hand-made token allow | limits of trust | [why](../../docs/promises.md#whom-the-cluster-trusts) |
| 39 | A former voter keeps deleted fits | [mended](../bugs/former-voters-log.md) | `a_former_voter_keeps_a_deleted_fit_*` |
| 41 | Variances outlast their dataset | [mended](../bugs/variances-outlast-their-dataset.md) | `a_deleted_dataset_leaves_its_variances` |
| 45 | Errands are not fuzzed | [mended](../bugs/broken-errands.md) | `test_errands` |
| 46, 64, 90 | Hundreds of machines | known issues | none can run on one machine |
| 47 | 32 threads in 4 GiB | [mended](../bugs/many-threads.md) | `a_fit_that_plan_accepts_is_too_large_*` |
| 48 | Four million sites on the sphere | [mended](../bugs/grids-near-a-pole.md), and since run at that size | `a_global_grid_falls_back_*` |
| 49 | A low forecast on the sphere | did not show in three models | none |
| 50 | A new shell cannot predict amid an upgrade from 3b9f3e80 | known issue | none: it needs that release's program |
| 51 | An upgrade fails work at the limit | [mended](../bugs/upgrade-at-the-limit.md) | `an_upgrade_fails_work_that_only_just_fitted` |
| 52 | Large replicates crowd a node | known issue | `large_replicates_double_*` |
| 53 | Effects outgrow a node | [mended](../bugs/sums-kept-to-the-end.md) | `effects_of_many_sites_outgrow_*` |
| 54, 55 | Panels are refused | [mended in part](../bugs/filter-without-fallback.md); two known issues | `a_map_of_a_smooth_panel_without_noise_*` |
| 56, 57, 58 | A loop of fits; singular draws; a strong trend | known issues | `a_loop_of_fits_*`, `draws_from_a_matrix_that_is_singular_*`, `a_strong_trend_keeps_*` |
| 59 | A hypothesis goes untested | [mended](../bugs/hypothesis-out-of-reach.md) | `a_hypothesis_beyond_double_precision_*` |
| 60 | A mean rests on noisy rows | [mended up to 1e80](../bugs/fewer-sound-rows-than-terms.md); known issue | `test_unequal_noise.py` |
| 61 | A map near a log-likelihood of zero | [mended](../bugs/map-near-zero.md) | `a_large_map_near_a_loglik_of_zero_*` |
| 62 | A rough field is refused | [mended in part](../bugs/rough-field-placed.md); known issue | `a_very_rough_field_is_refused_if_such_sites_*` |
| 63 | Sound rasters in memory are refused | [mended](../decisions/rasters-as-shown.md#layers-that-their-file-vouches-for) in Python if unchanged; otherwise deliberate | `test_rasters.py` |
| 65 | A late POST takes effect | [mended](../bugs/late-copies.md) | `a_late_try_opens_a_fit_*` |
| 66 | Every node holds all rows | known issue | `a_model_in_time_has_all_its_rows_*` |
| 67 | Lost predictors change last digits | no bug: both answers are within their bounds | [the promise](../../docs/promises.md#2-each-tile-update-is-applied-exactly-once) |
| 68 | A refusal after eight cuts | [mended](../bugs/eight-cuts.md) if one node can hold the work; otherwise a stated limit | `an_attempt_that_cuts_keep_starting_over_*` |
| 69, 80 | An outage is called faulty memory | [mended](../bugs/outage-taken-for-damage.md) | `a_paused_member_blames_memory_*` |
| 70 | `anova` withholds a p-value | known issue | `anova_withholds_a_plain_effect_*` |
| 71 | The test runner on two cores | **still not run** | [test-run](../decisions/test-run.md) |
| 72 to 77, 79, 81, 82, 84, 86, 87 | Tests that were made weaker | stricter again, or the old form was wrong. A case that cannot set itself up now fails | [each](changed-tests.md#a-second-look-at-92b835cf) |
| 78, 83, 85 | The same | **still weaker,** wholly or in part | [each](changed-tests.md#still-weaker) |
| 88, 94 | Searches on rings give no verdict | K88 was no hang: one evaluation took 905 s. Such costs are a known issue | none |
| 89 | No leader after a zone was lost | mended, by reading | `nothing_is_acknowledged_in_one_zone_*` |
| 91, 92, 95 | A living node was counted as lost; a leader fell silent; predictors were chosen again | unexplained; known issue | [trials](half-broken-runs.md#old-sightings-tried-again) |
| 96 | A gang had 15 of 16 nodes | [no bug](../bugs/fifteen-of-sixteen.md) | `test_domains.py` |
