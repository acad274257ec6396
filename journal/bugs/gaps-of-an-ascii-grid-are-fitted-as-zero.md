# Gaps of an ASCII grid are fitted as zero

**Found** independently, by testing the clients and files.

**How it showed.** Cells with `nan` or `NA` were fitted as 0.

**Cause.** GDAL takes any word for 0.

**Fix.** Python and R read the cells themselves. The usual words are gaps, and others are refused.

**Test.** `tests/bugs/clients/gaps_of_an_ascii_grid_are_fitted_as_zero.py`.
