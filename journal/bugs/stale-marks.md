# Python believed a layer's nodata and valid range when they no longer held, and overlooked some that did (open in part)

**How it showed.** Found by a tester of the clients. Each case is in `tests/bugs/clients`.

| What happened | Test |
|---|---|
| Bands that were masked by a day of a NetCDF file had their nodata fitted, and lost their scale | `bands_masked_by_a_netcdf_file_have_their_nodata_fitted` |
| After `wind *= 3.6`, sound cells beyond the old valid range were dropped | `a_layer_changed_in_place_is_held_to_its_range` |
| After arithmetic on an unmasked image, true zeros were dropped, and -9999 - 273.15 was fitted | `an_images_nodata_is_believed_after_arithmetic`, still open |
| A lone `valid_min` or `valid_max` was overlooked if rioxarray had opened the file | `a_lone_limit_is_overlooked_through_rioxarray` |
| Bands that were given a nodata, reprojected or padded before the split were refused. [An earlier fix](bands.md) caused that | `marked_or_reprojected_bands_are_refused` |
| Bands that were saved as NetCDF had their nodata fitted, and a band with a scale of its own was not scaled | `saved_or_unlike_bands_are_not_scaled` |

**Cause.** xarray keeps attributes through any step, and the encoding through a step in place. Only a scale was checked against the file. Any coordinate from a NetCDF file freed a layer from the checks of a band.

**The first fix did harm.** A tester of the fix found these, and `checks_against_a_file_spoil_sound_layers` has them.

| What it tried | What went wrong | Now |
|---|---|---|
| A band took the scale that its label named | A band that was unpacked by hand and saved was scaled twice | narrowed |
| A lone limit was taken from GDAL if the variable was not found | GDAL forgets its type, and so its unit. Sound cells were dropped | narrowed |
| A layer that differed from its file counted as computed on | Stacked files all name the first. They were refused, or had their empty cells fitted | narrowed |
| A reprojected band was compared with its file | With axes named lon and lat, that took memory as the square of the cells | mended |
| Saved bands with a scale were refused | So were those that had been unpacked | narrowed |
| A computed image was refused if it held a small nodata, or cells far off towards a large one | So were `fillna(0)`, `.where(mask, nodata)` and a masked image with one large cell | undone |

**Fix** (`sources.py`). These checks change an answer only where the layer's own file has its very cells. Otherwise they can only refuse.

- A NetCDF layer is refused if its numbers are its file's in another unit, and that has moved a cell into or out of the valid range.
- A band of an image with unlike scales gets that of the file's band with the same numbers. If there is none it is refused, unless its label names a band with no scale. In a NetCDF file `scales` means nothing.
- A lone limit is applied as the NetCDF file has it. If the file does not have the layer's cells, the layer is refused if one is past the limit in both stored and true units.
- A band on another grid is compared with its file on that grid. A dataset that is all of one file may have been given its nodata since.
- Bands that were masked by a NetCDF file, or saved as one, are refused if they hold their nodata or have a scale. Saved floats are taken to be unpacked.

`doubts_of_a_layer_spare_sound_ones` tries these against sound layers too. A tester of this second fix found two more harms, both mended: `a_saved_band_takes_the_first_bands_scale` and `a_corrected_valid_range_is_refused`.
A tester of those found two in turn, also mended: `saved_packed_bands_lose_their_scale` and `a_narrowed_range_is_refused`.
The next found `a_saved_band_takes_the_first_bands_lack_of_scale`. Some of an image's bands of whole numbers, saved as NetCDF and opened by rioxarray, are now refused if the image's scales differed, as long as they still name their file.

**Still open,** and expected to fail.

- `an_images_nodata_is_believed_after_arithmetic`. Arithmetic leaves an image's layer no link to its file. A true zero then looks like a filled gap, and a moved nodata like an outlier. The undone check could not tell them apart.
  Refusing every such layer would refuse all arithmetic on images that have a nodata.
- `stale_marks_that_leave_no_sign_are_believed`. A layer that differs from its file may be another of several that were joined. So it is believed, unless it is the file's in another unit.
- `a_change_in_place_is_missed_though_the_file_is_there`, found by the tester of the fix. The variable is not found again if it is in a group, has times in months, or was renamed and shares its range. Nor are cells that were moved. A wider search was not tried.
- `layers_that_were_moved_or_changed_in_place_keep_their_marks` has five more cases of those causes, which the first fix had met.
- `a_saved_band_that_is_masked_takes_band_ones_lack_of_scale`. After a step the layer has lost its file, and its new number is believed. Bands that were saved in another order take the scale of their new place.
- `sound_layers_that_their_file_cannot_vouch_for_are_refused`. Each looks like a layer that would be fitted wrongly.

A packed band with unlike scales that was saved as NetCDF is fitted as it is stored, as xarray reads it. So are packed bands that were saved as floats.

Cost: the refusals of that last case, which are new, and that of a stacked day that is exactly the first in another unit and has other invalid cells. Bands that were resampled other than by the nearest cell, or whose file is gone,
are still refused if they have a scale or hold a small nodata. A layer with a valid range or unlike scales is read once more from its file, up to 50 million cells.
