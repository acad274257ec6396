# An ASCII grid is read in single precision

**Found** independently, by testing the clients and files.

**How it showed.** Pressures such as 101303.1257 were rounded.

**Cause.** GDAL reads an `.asc` grid as Float32.

**Fix.** Python and R read its numbers themselves, and take only the place from GDAL.

**Test.** `tests/bugs/clients/an_ascii_grid_is_read_in_single_precision.py`.
