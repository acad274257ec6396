# The clients' checks of rasters and formulas refused sound input, and missed some that was not

**How it showed.** Found by a tester of the clients, who compared the fixes for [computed layers](rasters-computed-on.md) and [misread cells and formulas](cells-and-formulas-misread.md) with the release before them.
Those marked *new* came with these fixes. The tests are in `tests/bugs/clients`.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| *New.* `value ~ -1` was refused. | `~-` is one token. | The left side ends at any operator with a `~`. | `a_formula_that_starts_with_a_sign_is_refused` |
| *New.* A monthly mean had its invalid cells fitted. | Its one label of time was taken for the day that it was made from. | Every day counts, unless the layer rises or falls in step with that day. | `a_monthly_mean_hides_invalid_cells` |
| *New.* Layers that were masked and then averaged, or in Celsius, were refused. | Any invalid cell in the file counted against them, as did a label that the file lacks. | A layer is cleared if it is the mean of the valid cells. One with no file may have wholly left its range, if its cells are no further apart than that is wide. | `sound_rasters_are_refused_after_a_step` |
| *New.* Axes in km that were built by hand were refused. | Many systems have no area of use, or fit either unit. | Then cells under 50 km are believed. | the same |
| *New.* Labels with an index of tuples went by position. | The indexes had unequal levels. | Both are flattened. | `tuples_and_bands_are_misread` |
| `to_dataset("band")` had its empty cells fitted. | xarray moves the attributes to the whole. | The bands get them back. | the same |
| *New.* R refused axes with four decimals. | Too little slack. | 2e-4 is allowed, within a hundredth of a cell. | `r_refuses_rounded_axes` |
| *New.* R refused km that were projected to degrees. It took km for metres after `extend`. | It went by the extent alone. | The size of a cell counts too, and for degrees that alone. | `r_misjudges_km_after_a_step` |
| Empty cells of a layer in `days` were fitted. | xarray marks them with the least integer. | That is empty. | `days_and_dry_cells_are_misread` |
| Packed cells of 0 were dropped as invalid. | The slack was a share of the limit, which is 0. | It is half a step of the scale. | the same |
| *New.* A saved fit with `np.log1p(wet)` could not predict. | New sites were checked for lost digits. | Only the data are. | `saved_fits_and_dots_cannot_predict` |
| R could not predict with a `.` in `coords`. A saved fit kept an old p-value. | The dot was kept as written, and the fit's memo under the same names. | The dot is expanded, and the names are new. | the same |

A second tester, of these fixes, found four more:

| What showed | Cause | Fix | Test |
|---|---|---|---|
| *New.* A layer that was added to the bands lost its zeros, or was refused for their scale. | Every layer got the whole's attributes. | See [the bands](bands.md). | `an_added_layer_gets_the_bands_nodata` |
| *New.* A monthly mean from a very long file had its invalid cells fitted. | Its clean labelled day cleared it. | That day can only cast doubt. Otherwise it counts as a layer without a file. | `a_mean_from_a_long_file_hides_invalid_cells`, `a_masked_sea_clears_a_mean_from_a_long_file` |
| *New.* R swapped new sites' axes for `~ . - value - y + y`. | The dot was expanded after the data's sites were read. | It is expanded first, once its names are known to exist. | `r_swaps_coordinates_after_a_dot`, `r_accepts_a_misspelt_name_after_a_dot`, `r_refuses_text_that_a_dot_leaves_out` |
| Labels with levels raised Arrow's error beside a text index. | Tuples were compared with text. | Both are compared as objects. | `labels_with_levels_fail_beside_named_sites` |

The advice to open a packed raster with `mask_and_scale=True` led to single precision. It is now to unpack it with `.astype(float)`, which `a_raster_is_decoded_twice` holds against a dense reference.
A check of a packed layer reads no more than 50 million cells of its file, and beyond that believes its encoding (`test_at_most_fifty_million_cells_of_a_file_are_read_to_check_a_layer`).

**Still open.** Two parts of the earlier fix are undone, since they refused ordinary rasters, and nothing tells those from the unsound ones. Both are expected to fail.
Cells under 50 m that were converted from km by hand, near their system's origin, are taken for km (`fine_axes_that_were_converted_are_taken_for_km`).
A layer without a file may have left its range together with invalid cells that were near the valid ones (`invalid_cells_are_fitted_without_their_file`).

Cost: if a file has invalid cells on any day, a layer is refused whose numbers do not show that it is free of them, even if it was masked first: a maximum, a sum, an anomaly, or one that was filled, smoothed or reprojected.
`.drop_attrs(deep=False)` gets it its answer. So are refused axes built by hand in feet, or with cells of 50 km or more, unless the system's area tells. A layer that is not one day's has every day of its file read, which can take seconds.
Beside the release before these fixes, a few more sound inputs are refused, each with advice: a packed layer after `.where`, `.astype` or new labels, fractions with limits in 32-bit integers and no file,
`value + 0 ~ u`, a `^` between integers, and `np.log1p` of truth values. An `_Unsigned` layer whose limits are -128 and 127 has no valid cell.
