# Polygons change the size of a GeoTIFF's cells

**Found** independently, by a review of the code.

**How it showed.** Cells of 1 by 1 were written as 7 by 5.

**Cause.** The step was guessed from the points that were left.

**Fix.** The grid's step is carried along.

**Test.** `tests/bugs/clients/polygons_change_the_size_of_a_geotiffs_cells.py`.
