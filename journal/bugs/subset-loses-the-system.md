# R wrote a map without its coordinate system after `subset()`

**How it showed.** Found by a tester of the clients. `cholla_write(subset(map, x > 52e4), "map.tif")` gave a GeoTIFF with no system, and no warning. So did `map[c("x", "y", "mean")]`.

**Cause.** When columns are chosen, R keeps a data frame's class and drops its other attributes.

**Fix.** `[.cholla_prediction` keeps the system and the error bound.

**Test.** `tests/bugs/clients/r_loses_the_system_of_a_subset.py`.

Cost: none.
