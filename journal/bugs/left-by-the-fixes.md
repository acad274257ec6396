# What the fixes for files, memory and statistics left

Found by independent testing of those fixes, before their release. The cases are in `tests/bugs`.

| How it shows | Cause | State | Case |
|---|---|---|---|
| A recovery from an old log erases the last copy of a dataset that it forgot, if the same table was once deleted, or if the holder could not open its ledger at its first start | The old log has the file as deleted. Or a sweep that saw no unknown file counts as the one that sets them aside | mended: [copies have dates](recovery-erases-files.md#what-that-left), and such a sweep no longer counts | `a_recovery_still_erases_some_files_that_it_has_forgotten` |
| A node that missed a deletion keeps that file among those set aside | The record forgets a deletion after a thousand more, and the file then looks like one that the recovery lost | mended by those dates | `a_recovery_keeps_a_dataset_that_was_deleted_before_it` |
| One wild value among rows that are set aside drags the shift down | It makes all rows of that noise count as sound (`optimizer/src/shift.rs`) | mended: it takes a third of them | `one_wild_value_among_rows_set_aside_drags_the_shift_down` |
| A test's statistic is too large where the smoothness is below 0.05 | The bound gives way only for the fit's own climb | [mended](least-smoothness.md) | `a_test_stops_on_the_least_smoothness_that_a_fit_passes` |
| So an interval of the nugget wrongly leaves out 0, in 12 of 29 noisy fields | The same | mended | `an_interval_stops_on_the_least_smoothness_that_a_fit_passes` |
| Two wholly faulty sensors of 14 are not flagged | By reading, their neighbours inflate the median in `queries/src/screening/misfits.rs` | [mended](faults-hide-each-other.md) | `two_faulty_sensors_hide_each_other_in_a_small_network` |
| A prediction that 555d46dc answered is `too_large` | Where rounding may spoil a variance, it was made again in double-double, whether or not that fitted | [mended](digits-that-do-not-fit.md) | `a_prediction_is_refused_for_digits_that_do_not_fit` |
| A voter on a new, read-only disk is ready, so the next disk is replaced and the cluster stops | Readiness does not ask whether a voter has a ledger | mended: it asks | `a_voter_whose_new_disk_is_read_only_is_ready` |
| A node of 555d46dc that returns after the others were upgraded cannot vote, and hangs work on over eight parts until it is upgraded | Format 18's rules come into force once all members are upgraded, and an older node may still join | [mended](earlier-release-returns.md): it is kept out | `a_node_of_an_earlier_release_joins_after_the_upgrade` |
| A finished map was thrown away when the record was nearly full | Its file counted as a new dataset | mended: a run's result is exempt | `a_nearly_full_record_throws_a_finished_map_away` |

Of the leads without a case, [faults of +1,000](faults-hide-each-other.md) and [a small panel's evaluations](second-starts-use-up-the-limit.md) are mended.
Datasets left 8 MiB free, where the ledger's reserve wants 16, so a node that they had filled could not become a voter. They now also leave what the ledger lacks of that, within 5% of the disk (`room.rs` has the test).
R's `update()` takes a constant's present value, as it does for `lm`.
