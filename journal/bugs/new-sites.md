# New sites were not read as the data was

**How it showed.** A factor's codes as integers gave means that were off by 213. New points ignored the model's named coordinates. A grid in degrees was read as metres, and R took a trend from unprojected columns.
`I(h > median(h))` was worked out again from the new sites. Python's arrays of covariates followed the table's order. R took latitude for longitude, and grads for degrees, if a coordinate system was given.
`predict --json` left out dropped rows, so that nothing told whose each mean was. Found by the audit of 04f2766.

**Cause.** A model kept its levels, but not its columns' types, nor where its coordinates had come from. The guard against terms that depend on other rows tried only two pairs of rows.

**Fix.** Each column of new sites is turned into the data's own type and labels before any formula sees it. The model records whether its sites were the geometry, columns chosen instead of it, or a table's,
and one function locates new sites by that. Terms are tried on single rows, among them those where any input or result is least or greatest. A dropped row is `null` in JSON.

Both clients also check that nothing changes when the new sites join the data. A cap such as `pmin(h, 3 * median(h))` passed all that if no row of the data reached it, and the new sites were so many and so high
that they set the median. Means were off by 27. Found by a review of this file's limits. So the extreme new sites are now also tried among the rows of the data (`a_tied_term_that_changes_no_row_slips_through`).
A tester of that fix found that R took only a sample of those rows, and no dates. Without a rare level the trial failed and was skipped, or refused a sound term. R now takes every row (`a_rare_level_spoils_the_trial_of_terms`).
The next tester found that it took no extremes from a matrix, which it now does (`a_cap_in_a_matrix_passes_the_trial_of_terms`).
A tester of that found two harms, both mended: `a_wide_matrix_hides_a_cap` and `names_in_latin1_spoil_the_trial_of_terms`.

**Still open.** No finite trial proves that a term is by row. `pmin(h, max(h))` changes no row, whichever rows stand together, so all these trials fail to see it. New sites above the data are then not capped.
Only refusing functions by their names would end that, and `max` has sound uses. A cap by a high quantile passes too, beside a matrix of a hundred columns, whose extremes then set it.
`a_cap_by_the_maximum_passes_the_trial_of_terms` and `a_wide_matrix_hides_a_cap_by_a_quantile` are expected to fail.

**Tests.** `tests/clients/test_python_frames.py`, `test_files.py` and R's `test-cells.R`. In `tests/bugs/clients/`: `numeric_codes_at_new_sites_break_a_factor`, `new_points_ignore_the_named_coordinates`,
`new_sites_in_another_system_are_not_projected` and `a_term_tied_to_other_rows_slips_through`.

Cost: a formula with expressions is evaluated a few dozen more times, on two rows each. Saved fits have one more field, and older ones still load.
