# R fitted cells that terra misreads

**How it showed.** Found by a tester of the clients. After `terra::rast(file)`, R fitted the cells under a GeoTIFF's mask, and those of a NetCDF layer below a lone `valid_min`. By their paths both files were right.
Even by its path, a GeoTIFF of signed bytes had -5 read as 251, and its nodata fitted as 128.

**Cause.** Only the client's own readers made up for what terra overlooks. And GDAL before 3.7 gives signed bytes as unsigned ones, with a remark that terra ignores.

**Fix.** `as_its_files_mean` goes through every layer that terra still reads from a file, whoever opened it. It applies the mask, the sign, and the rules by which the client reads NetCDF.

**Test.** `tests/bugs/clients/r_fits_empty_cells_that_terra_overlooks.py`.

**Still open.** After a step such as `raster / 100`, terra holds the numbers in memory, and `terra::sources()` is empty. We looked there for the file, as Python does in a layer's coordinates, and found no trace of it.
Such a layer looks like any that was made by hand, so to refuse it would be to refuse them all. `cholla_read()` mends the cells before any step.
Test: `tests/bugs/clients/r_fits_empty_cells_after_a_step_in_terra.py`, which is expected to fail.

Cost: GDAL describes each file once more, and a mended layer is held in memory. A NetCDF layer with a valid range or a `missing_value` now needs ncdf4 even if terra opened it, and is refused if ncdf4 cannot open its file.
