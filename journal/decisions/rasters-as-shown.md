# Rasters, axes and terms: a heuristic may refuse, and may never choose

> Only the reader decodes, axes have roles, and terms go by their syntax.

**The problem.** Twelve known issues at ff42fc08 were silently wrong answers, or refusals of sound input, in the clients: ten about rasters, one about mirrored maps and one about formulas.
Each rule behind them inferred a fact that its input does not hold. About seventy bug cases concern rasters, and many of those were made by the fix of another.

## Rasters

xarray carries a nodata, a scale and a valid range through arithmetic. After `.where` they still hold, after `- 273.15` they do not, and the two results look alike.

| Option | Outcome |
|---|---|
| Reconstruct the history, by comparing the layer with its file (ff42fc08) | 417 lines of Python, which read up to 50 million cells again and fitted regressions to them; twelve cases stayed open |
| Offer a call that decodes an object in memory | not built: after arithmetic it is the same wrong answer, now on our advice |
| Refuse every raster in memory | not built: it would also stop the arrays with no history, but no analyst could compute on a raster |
| **Only the reader decodes; in memory, a mark refuses** | chosen |

The price is that a plain `open_rasterio` of an image with a nodata is refused, where it used to be right.

- *The reader takes `layers` and `select`.* Our advice replaces a lazy `open_dataset`, so without them one day of a ten-year file would cost the whole, in doubles.
- *Axes in km stay in km,* and the system is restated in that unit. Converting them to metres would have changed what `range` means in existing programs, in silence.
- *Python's `as_is` leaves the axes alone.* Otherwise vouching for a valid range would turn km into metres. In R it clears the file's unit, which only our reader sets.
- *A path can be refused, in two cases.* One is a limit whose unit is in doubt. The other is NetCDF that rioxarray wrote from an image's bands, with their scale in a place that CF gives no meaning.
  We first took floats there to be unpacked, as ff42fc08 did. But `masked=True` gives packed floats, so that was a choice.
- *A wrong guess: that ncdf4 shows an attribute's type.* It gives a short as an int, and an unsigned int as a double. The second dropped all 180 cells of a test. So R asks GDAL for the types of a packed layer.
- *Another: that GDAL's header shows signed bytes.* It calls those of terra's own NetCDF unsigned (mean 127.5, right -0.5). So all bytes that terra reads from NetCDF are refused.

## Axes

Six patterns of names used to reorder the coordinates, and `Hoch, Rechts` matched none. Now nothing is ever reordered: roles put the east first when the model is made, and one flag says whether that is known.
Keeping the user's order beside the roles would have kept `angle` as it was, but also a permutation at each of the five places where a model meets a geometry. A pattern survives only to refuse a latitude before a longitude.

## Terms

Trials on some rows cannot show that a term is free of the others: `pmin(h, max(h))` changes no row of the data. A list of functions can. R needs more than their names:

- `when - start` takes its unit from the least difference, `format(h)` pads to a common width, and `cut(h, 2)` finds its own breaks. These pass only with the argument that fixes that.
- `makepredictcall` sees only the outermost call. And new sites are still worked out beside the data, so that `relevel` and `labels` meet the same levels.

The trials had also caught, by chance, truth values at new sites where the data had numbers: NumPy takes their logarithm in half precision (means off by 3.06). They now get the data's type.

## What became of the old cases

These are rows of `tests/clients/test_rasters.py`. Each takes the user's steps, and demands the right log-likelihood, or a refusal. It then demands the right one after the advice.
Many of the old cases accepted a bare refusal. Those that demanded an answer without one now get it from `cholla.read` or `as_is`.

| Case in `tests/bugs/clients` | Rows |
|---|---|
| `a_band_taken_from_its_dataset_has_its_nodata_fitted` | split: given a unit, warped; scales: split; added: its own -9999. The band taken out is impossible: `test_a_band_that_has_left_*` |
| `a_change_in_place_is_missed_though_the_file_is_there` | a valid range: renamed, moved; in months; in a group |
| `a_corrected_valid_range_is_refused` | a valid range: in place, with its range |
| `a_layer_changed_in_place_is_held_to_its_range` | a valid range: untouched, in another unit, a copy, in place |
| `a_lone_limit_is_overlooked_through_rioxarray` | a lone limit: untouched, by GDAL; `test_a_path_is_right` |
| `a_masked_band_has_its_nodata_fitted` | split: masked, one band masked, and a layer added |
| `a_masked_sea_clears_a_mean_from_a_long_file` | days of bytes: a monthly mean of the land. A file's length no longer enters any rule |
| `a_mean_from_a_long_file_hides_invalid_cells` | days of bytes: a monthly mean |
| `a_monthly_mean_hides_invalid_cells` | days of packed: a mean, monthly, rolling, an anomaly |
| `a_narrowed_range_is_refused` | a valid range: in place, and narrowed |
| `a_packed_raster_is_misread_after_a_step` | invalid cells: cut, masked; an indicator; floats unpacked in place; `test_marks_matter_only_*` |
| `a_raster_is_decoded_twice` | unpacked by hand: in Celsius; packed: untouched, masked; invalid cells in f8 |
| `a_saved_band_takes_the_first_bands_lack_of_scale` | scales: one saved |
| `a_saved_band_takes_the_first_bands_scale` | scales: one saved, and read; a band of unlike ones unpacked by hand, and saved |
| `a_saved_band_that_is_masked_takes_band_ones_lack_of_scale` | scales: one saved, then masked; in another order |
| `added_layers_are_refused_without_their_bands` | added: an index, without the bands |
| `an_added_layer_gets_the_bands_nodata` | added: an index, then masked |
| `an_added_layer_loses_cells_like_the_nodata` | added: 255 m, a copy |
| `an_images_nodata_is_believed_after_arithmetic` | nodata, and masked=True: classes, an index, in Celsius, coarsened |
| `another_images_layer_gets_the_bands_scale` | added from another image; a thinned copy |
| `bands_masked_by_a_netcdf_file_have_their_nodata_fitted` | split: masked from memory, by a NetCDF file |
| `checks_against_a_file_spoil_sound_layers` | a lone limit: renamed, in a group, in months; stacked; side by side; in degrees first; masked by hand; masked, then filled; clouds; unpacked by hand, and saved |
| `clipped_bands_have_their_nodata_fitted` | split: clipped first; clouds set to the nodata |
| `doubts_of_a_layer_spare_sound_ones` | nodata: warped, thinned, masked, as floats; a lone limit: all; added from NetCDF; a padded copy |
| `invalid_cells_are_fitted_without_their_file` | invalid cells: moved into the range, all moved out of it |
| `layers_that_were_moved_or_changed_in_place_keep_their_marks` | a lone limit: moved and changed; nodata: in Celsius, changed in place |
| `marked_or_reprojected_bands_are_refused` | split: warped first, padded first; `test_a_nodata_that_the_file_lacks_*` |
| `saved_or_unlike_bands_are_not_scaled` | split: saved, and masked, and read; scales: its band forgotten, relabelled, split, one band |
| `saved_packed_bands_lose_their_scale` | scales: all saved, along time, one saved |
| `sound_layers_that_their_file_cannot_vouch_for_are_refused` | a band of unlike ones unpacked by hand; added, and saved; by GDAL, joined |
| `sound_rasters_are_refused` | days, and days masked by hand; packed: cut, warped, sorted; `test_a_mapping_called_none_*` |
| `sound_rasters_are_refused_after_a_step` | days, and days masked by hand; `test_axes_in_km_*` |
| `stacked_bands_are_scaled_unlike` | split: from a file each, one band capped |
| `stale_attributes_of_a_raster_are_believed` | unpacked by hand: rounded; packed: a difference, in place; invalid cells in i4; `test_axes_in_km_*` |
| `stale_marks_that_leave_no_sign_are_believed` | nodata 0: in Celsius, other numbers; joined, in place |
| `fine_axes_that_were_converted_are_taken_for_km` | `test_axes_in_km_*` |

The others stay where they were, and follow a refusal's advice (`advised`). Three changed more than that:

- `r_fits_empty_cells_after_a_step_in_terra` is impossible to mend, and now demands that the layer's range is printed.
- `a_northing_first_under_another_name_mirrors_a_map` gives roles for its column called `north` that holds the x, since a false name is believed.
- `coordinates_named_north_first_mirror_a_map` expects a refusal for `northing, easting` without roles, and an answer for any columns that hold a geometry's own x and y.

## Layers that their file vouches for

A plain `open_rasterio` or `open_dataset` is no longer refused in Python (`originals.py`). The reader opens the same cells of the file that the layer names. If every number is the file's true one, and every nodata is a gap there, nothing was computed on it.
That is a proof and no reconstruction: one other cell, and the layer is refused as before. It costs a second reading of those cells.
After arithmetic the refusal must stay, since `layer * 3.6` looks the same whether or not its invalid cells were masked first. R is unchanged.
