# Arrays lost their meaning

**How it showed.** A raster's cells of -9999, and masked cells, were fitted as data. Columns of int16 wrapped round in a formula. Regions were scrambled on a raster with dimensions (x, y). An uneven raster was misplaced in a GeoTIFF.
Found by the audit of 04f2766.

**Cause.** Python took the bare numbers out of each container, and left behind its mask, its attributes and its coordinates.

**Fix.** Every raster is decoded by its attributes (empty cells, scale and offset), and every masked cell is a gap. Numbers are doubles before a formula sees them, also in R, whose integers overflow to `NA`.
Labels and weights in a raster are looked up by coordinates; R takes a raster or a matrix for them. A GeoTIFF gets the missing lines of its grid back, or is refused.

R had kindred faults, as terra reads files: it swapped the axes of a NetCDF variable with dimensions (x, y), put uneven cells at 0.5, 1.5 and so on, and took small coordinates for degrees.
R now holds what terra read against the file's own dimensions and coordinate system.

**Tests.** `tests/clients/test_python_frames.py` and R's `test-cells.R`. In `tests/bugs/clients/`: `empty_cells_are_fitted_as_values`, `narrow_integers_overflow_in_a_formula`, `regions_of_a_raster_are_scrambled`
and `an_uneven_raster_is_misplaced_in_a_geotiff`.

Cost: R needs ncdf4 to read NetCDF, as it did to write it.
