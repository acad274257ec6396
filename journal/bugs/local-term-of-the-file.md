# `local(KM)` depended on how the data was given

**Found by** the independent testing of the numbers, and that of the statistics.

**How it showed.** Another order of the rows moved a log-likelihood by 2 in 4,000, kilometres for metres by 1.1 in 3,250, and a false easting by 0.9 in 390. The value of a row that was set aside moved a map's variances by a tenth.

**Causes and fixes.** The last three rows are in `covariance/src/local/layout.rs`.

| What decided | What decides now |
|---|---|
| All rows gave the shift of the logarithms and the ridge | Rows that their noise flags take no part, and get the term as a new site does |
| The first size of the variogram was a median of the squares that were not exactly zero, and ties between variograms went by rounding | A mean, and a margin |
| Rows of a station with one value stayed in the file's order | They are ordered by all that is read of them, and those that are still alike get one term. The review of this fix found that last gap, under `spacetime` |
| The last bits chose four of a raster's eight equally near cells | Distances within 5e-7 are tied, and the choice goes by that order |
| Rows were pooled in cubes with a corner at the origin | Each pool has the rows within a radius of its first |

Taking all tied rows would be cubic in a station's readings. Ordering by value first would also survive a rotation, but a change in one value would then reshuffle the sample. So a rotation or a reflection of the plane still changes the term a little.
So does another first meridian, for a grid that lies evenly round the whole globe.

**Cost.** The term changes for all data, since no pooling by cubes is free of the origin. Keeping the old term for old fits would have kept a model that is no function of its data, so those predict with the new one, and the changelog says to fit them again.

**Tests.** `tests/test_local_term.py`; and in `tests/bugs/numbers`, `a_local_scale_gives_other_answers_for_the_rows_in_another_order`, `a_local_term_of_stations_in_time_depends_on_the_order_of_the_rows`, `a_local_scale_on_a_raster_depends_on_the_unit_of_length` and `the_value_of_a_row_that_is_set_aside_moves_a_local_scale`.
