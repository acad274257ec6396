# What the fixes for recoveries, totals and nuggets left

Found by independent testing of those fixes, before their release. The cases are in `tests/bugs`.

| How it shows | Cause | State | Case |
|---|---|---|---|
| After two rival recoveries that kept the same, and a third, a holder erases last copies | A history does not know the draws of its earlier recoveries | mended: a date from an earlier recovery vouches for nothing. So after a second recovery, a file whose deletion the node missed is set aside, and not erased | `a_holder_that_missed_a_rival_recovery_erases_last_copies` |
| A second recovery, from a shorter log, gives way to a dead first one that a worker remembers. The log goes to `ledger.superseded`, and the cluster stays down | Rival recoveries are ordered by what they kept, and nobody objects for an unused one | open, and no fix was tried | `a_worker_of_a_lost_recovery_takes_the_last_log_away` |
| In Python, nuggets that the user has renamed are moved again, and one is no longer fixed | A nugget knew the levels, but not its own name | mended: renamed ones are taken as given | `a_fixed_nugget_is_moved_and_another_freed` |
| A site amid rings or a grid is refused as a row of means | Its place counted as a rare chance | mended for a site midway between the outermost ones | `a_site_amid_a_ring_is_refused_as_a_mean` |
| Two names such as `Bayan sum` are refused as subtotals | Two such words were enough | mended unless one is at an end of the table, as a subtotal would be | `two_place_names_are_refused_as_subtotals` |
| Python refuses `(a + b) * (b + c)` as a square | It passed over the brackets | mended | `python_refuses_crossed_sums_that_share_a_term` |
| R refuses `value ~ . - day` for its dates | A column that was taken out counted as a term | mended | `r_refuses_dates_that_a_formula_leaves_out` |
