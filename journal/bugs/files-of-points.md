# A file of points was not read as a table is

**Found** independently, by testing the clients and files; the case of names, while fixing that.

**How it showed.** Of a GeoPackage with two layers the first was fitted, whatever `table` said. New sites in a shapefile with `STATION` lost their effects.

**Cause.** GDAL reads these files, and was given neither the option nor the expected names.

**Fix.** Several layers need `table`, and the reader spells the names.

**Test.** `tests/bugs/clients/a_file_of_points_is_not_read_as_a_table_is.py`.
