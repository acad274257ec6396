# The shell mirrors a GeoTIFF and polygons if the northing is first

**Found** by the independent testing of the clients.

**How it showed.** With `--coordinates northing,easting`, a GeoTIFF was mirrored and a polygon got another place's mean.

**Cause.** Both took the first coordinate for x, whatever its name.

**Fix.** Names that put the north first are refused there. Names that say nothing are still taken to be east first, since programs rely on that.

**Cost.** None.

**Test.** `tests/bugs/clients/the_shell_mirrors_a_geotiff_and_polygons_if_the_northing_is_first.py`.
