# Python believed a layer's nodata and valid range when they no longer held, and overlooked some that did

**How it showed.** Found by a tester of the clients. Each case is in `tests/bugs/clients`.

| What happened | Test |
|---|---|
| Bands that were masked by a day of a NetCDF file had their nodata fitted, and lost their scale | `bands_masked_by_a_netcdf_file_have_their_nodata_fitted` |
| After `wind *= 3.6`, sound cells beyond the old valid range were dropped | `a_layer_changed_in_place_is_held_to_its_range` |
| After arithmetic on an unmasked image, true zeros were dropped, and -9999 - 273.15 was fitted | `an_images_nodata_is_believed_after_arithmetic` |
| A lone `valid_min` or `valid_max` was overlooked if rioxarray had opened the file | `a_lone_limit_is_overlooked_through_rioxarray` |
| Bands that were given a nodata, reprojected or padded before the split were refused. [An earlier fix](bug-bands.md) caused that | `marked_or_reprojected_bands_are_refused` |
| Bands that were saved as NetCDF had their nodata fitted, and a band with a scale of its own was not scaled | `saved_or_unlike_bands_are_not_scaled` |

**Cause.** xarray keeps attributes through any step, and the encoding through a step in place. Only a scale was checked against the file. Any coordinate from a NetCDF file freed a layer from the checks of a band.

**Fix** (`sources.py`). What a layer says of itself is believed where it is as its file has it. Where it is not, and that shows in the cells, the layer is refused.

- A layer with a valid range is compared with its file. If a cell that is invalid in either has changed, it is treated like any other that was computed on.
- An image's layer that was computed on is refused if it holds a small nodata that is not far from its other cells, or if some cells lie far off towards a large or negative one. A layer that the user made and marked is believed.
- A band on another grid is compared with its file on that grid. A dataset that is all of one file may have been given its nodata since.
- Attributes that rioxarray wrote are an image's, whatever coordinates or NetCDF file they have met since.
- A lone limit is read from the NetCDF file, since GDAL forgets its type.

`doubts_of_a_layer_spare_sound_ones` tries these against sound layers.

**Still open,** and expected to fail (`stale_marks_that_leave_no_sign_are_believed`). Arithmetic leaves an image's layer no link to its file, so empty cells that were moved from 0, or in among the others, look like any value.
Refusing every such layer would refuse all arithmetic on images that have a nodata but no empty cell. Files that were joined all name the first, so a layer that differs from that file may be sound.
It is believed if it has another time, or if it is an image's and has the stored type and numbers that do not follow from the file's.

Cost: new refusals. An unmasked image with empty cells of 0 is refused after `.where` or `.astype` too, since it then looks like one with true zeros. Bands that were resampled other than by the nearest cell, or whose file is gone,
are still refused if they have a scale or hold a small nodata. A layer with a valid range is read once more from its file, up to 50 million cells.
