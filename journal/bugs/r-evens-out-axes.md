# R evened out axes of single precision

**Found** independently, by testing the clients and files.

**How it showed.** A NetCDF file's log-likelihood differed between R and Python by 4e-6 of it.

**Cause.** terra keeps only an extent.

**Fix.** The raster carries its file's axes, which hold while its grid is unchanged.

**Test.** `tests/bugs/clients/r_evens_out_axes_of_single_precision.py`.
