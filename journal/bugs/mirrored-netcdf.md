# Rasters were mirrored, or their empty cells fitted

**How it showed.** [The search among messy files](../decisions/messy-files.md) found these in the mended clients.

- R mirrored a NetCDF variable whose `y` or `x` ran downwards, unless the file's attributes named the axes. The log-likelihood cannot show that, but every map and trend was wrong. It also fitted the cells under a GeoTIFF's mask.
- Python fitted NetCDF cells that were outside the valid range or had never been written. It lost the coordinate system of a dataset that xarray had opened with its defaults, and did not project it.
  It ignored a GeoTIFF's rotation, and took axes in km for the metres of their system.

**Cause.** R held terra's extent against the file, but not the direction in which terra had read the cells. Python knew only the marks and the system that xarray had decoded.

**Fix.** R reads a NetCDF file's cells with ncdf4 and places them by their coordinates. Both clients apply the same conventions for empty cells and for the system. A rotated raster is refused.

**Tests.** `tests/clients/test_messy.py`, `test_python_frames.py`, and R's `test-cells.R`.

Cost: `cholla_read()` holds every layer of a NetCDF file in memory, and numbers them without their dates.
