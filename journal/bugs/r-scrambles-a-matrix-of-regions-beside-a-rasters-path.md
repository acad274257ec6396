# R scrambles a matrix of regions beside a raster's path

**Found** by the independent testing of the clients.

**How it showed.** A matrix of regions was taken column by column if the raster was a path or a `RasterLayer`, and always by `by`.

**Cause.** The layout was sought in what the user gave, and not in what was read.

**Fix.** It is sought in what was read. `by` refuses a matrix, as `groups` does, and so does a `stars` grid of another shape.

**Cost.** None.

**Test.** `tests/bugs/clients/r_scrambles_a_matrix_of_regions_beside_a_rasters_path.py`.
