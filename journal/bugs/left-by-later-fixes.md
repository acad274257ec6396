# What the fixes for recoveries, disks, screenings and tables left

Found by independent testing of those fixes, before their release. The cases are in `tests/bugs`.

| How it shows | Cause | State | Case |
|---|---|---|---|
| After two rival recoveries that kept the same, and a third, a holder erases last copies | A history does not know the draws of its earlier recoveries | mended: a date from an earlier recovery vouches for nothing. So after a second recovery, a file whose deletion the node missed is set aside, and not erased | `a_holder_that_missed_a_rival_recovery_erases_last_copies` |
| A second recovery, from a shorter log, gives way to a dead first one that a worker remembers. The log goes to `ledger.superseded`, and the cluster stays down | Rival recoveries are ordered by what they kept, and nobody objects for an unused one | [mended](rival-recoveries.md) | `a_worker_of_a_lost_recovery_takes_the_last_log_away` |
| In Python, nuggets that the user has renamed are moved again, and one is no longer fixed | A nugget knew the levels, but not its own name | mended: renamed ones are taken as given | `a_fixed_nugget_is_moved_and_another_freed` |
| A site amid rings or a grid is refused as a row of means | Its place counted as a rare chance | mended for a site midway between the outermost ones | `a_site_amid_a_ring_is_refused_as_a_mean` |
| Two names such as `Bayan sum` are refused as subtotals | Two such words were enough | mended unless one is at an end of the table, as a subtotal would be | `two_place_names_are_refused_as_subtotals` |
| Python refuses `(a + b) * (b + c)` as a square | It passed over the brackets | mended | `python_refuses_crossed_sums_that_share_a_term` |
| R refuses `value ~ . - day` for its dates | A column that was taken out counted as a term | mended | `r_refuses_dates_that_a_formula_leaves_out` |
| A screening calls a row sound that is 2,187 standard errors off | Its shifts mostly cancelled, and the rest was judged only against the largest of them | mended: a rest of twice the limit is flagged | `a_screening_calls_a_gross_row_sound` |
| A map's own spares fill the disks, and its file is refused | Spares had no limit of their own | mended: they leave as much room as they take | `a_maps_own_spares_fill_the_disks_and_get_it_refused` |
| On full disks whose ration is spent, a late copy of a refused POST takes effect | The refusal cannot be noted, and is given all the same | [mended](unrecorded-refusals.md) | `on_full_disks_a_refused_request_takes_effect_later` |
| Without `--step`, a period of half days leaves the clock if the data ends before that changes | The data's own times do not show which they follow | mended: they follow the clock, as with `--step`. Times that part the days of UTC and not the local ones are refused where the two differ | `a_period_leaves_the_clock_if_the_data_ends_before_it_changes` |
