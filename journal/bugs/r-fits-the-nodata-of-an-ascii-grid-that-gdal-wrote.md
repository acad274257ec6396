# R fits the nodata of an ASCII grid that GDAL wrote

**Found** by independent testing of the fixes for clients.

**How it showed.** With a nodata of 99.9, R fitted the empty cells in silence.

**Cause.** GDAL writes the header in double precision and the cells in single. R compared them exactly.

**Fix.** A cell is also empty if it equals the nodata rounded to single precision.

**Test.** `tests/bugs/clients/r_fits_the_nodata_of_an_ascii_grid_that_gdal_wrote.py`.
