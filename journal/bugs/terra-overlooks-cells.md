# R fitted cells that terra misreads (open in part)

**How it showed.** Found by a tester of the clients. After `terra::rast(file)`, R fitted the cells under a GeoTIFF's mask, and those of a NetCDF layer below a lone `valid_min`. By their paths both files were right.
Even by its path, a GeoTIFF of signed bytes had -5 read as 251, and its nodata fitted as 128.

**Cause.** Only the client's own readers made up for what terra overlooks. And GDAL before 3.7 gives signed bytes as unsigned ones, with a remark that terra ignores.

**Fix.** `as_its_files_mean` goes through every layer that terra still reads from a file, whoever opened it. It applies the mask, the sign, and the rules by which the client reads NetCDF.

A tester of this fix found that it took 25 ms a layer for NetCDF, and took a layer for signed bytes if its `history` spoke of them. It misplaced the mask of a window on a shifted raster, refused paths with a `?` or in an archive,
and dropped the cells where the fourth of four bands of bytes is 0, since GDAL calls that band alpha by default. Now a file's layers are mended together, only a band of bytes can be signed, and the mask is laid on the whole raster before the window is cut.
An alpha band is a mask only for a file that is given by its path, as it was before. A file that ncdf4 cannot open stays as terra read it.

The next tester found that the mask was now upside down on an image whose rows run from south to north. It now follows the file. And ncdf4 gives a limit of 64 whole bits as a double, which was taken to be in true units, by path too.
ncdf4 prints that it has done so, and the client goes by that. A third tester found that terra reads a window on such an image upside down, which is now refused.

**Tests.** In `tests/bugs/clients/`: `r_fits_empty_cells_that_terra_overlooks`, `r_mirrors_the_mask_of_a_south_up_image`, `r_mirrors_a_window_on_a_south_up_image` and `r_takes_whole_limits_for_true_units`.

**Still open.** After a step such as `raster / 100`, terra holds the numbers in memory, and `terra::sources()` is empty. We looked there for the file, as Python does in a layer's coordinates, and found no trace of it.
Such a layer looks like any that was made by hand, so to refuse it would be to refuse them all. `cholla_read()` mends the cells before any step.
Test: `tests/bugs/clients/r_fits_empty_cells_after_a_step_in_terra.py`, which is expected to fail.

Four kinds of file are misread even with no step, as they were before. The tester of the fix found the first two.
GDAL does not remark on the signed bytes that `terra::writeCDF` writes. It empties sound cells if a packed layer's valid range is in true units, and our mending can only empty more. To read those cells anew with ncdf4 would mean guessing which of them terra's layers are, and was not tried.
Invalid cells of NetCDF in an archive, and transparent cells, are fitted: refusing the one and masking the other were tried, and harmed sound files. By their paths all four are right.
Test: `tests/bugs/clients/r_misreads_some_files_that_terra_opened.py`, which is expected to fail.

Whole limits of 64 bits may also be meant in true units. Python always took them for stored ones, as the CF conventions do. R's other reading was right for such a file and wrong for the usual one, so this fix has moved its error.
To refuse where only the stored reading drops cells would refuse a usual file, such as reflectances with `[0, 10000]`, whenever it has an invalid cell.
Test: `tests/bugs/clients/whole_limits_in_true_units_drop_sound_cells.py`, which is expected to fail.

Cost: GDAL describes each file once more, and the layers of a mended file are held in memory. A NetCDF layer with a valid range or a `missing_value` now needs ncdf4 even if terra opened it.
