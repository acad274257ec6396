# Coordinates named `y, x` mirrored a map

**How it showed.** Found by a tester of the clients. With `coordinates=["y", "x"]`, or `coords = ~ y + x` in R, the fit and a table of new sites were right. But a new raster or new points had their x taken for the model's `y`,
and a table's map was saved with `y` as its x. Nothing warned. So it was with `northing, easting` and `z, y, x`, with or without a `crs`. In degrees, `y` was taken for the longitude.
The command line has only tables, which go by name, and was right.

**Cause.** A geometry's axes were matched with the model's coordinates by place.

**Fix.** One function in each client, `east_first`, looks for two names that differ only as `x` and `y`, `east` and `north`, `e` and `n`, or `lon` and `lat` do. Wherever columns meet a geometry, those two are its x and y.
Other names go by place, as before. The model keeps the user's order, so fits and saved files do not change.

Surveyors call the easting y. So `y, x` is refused where it meets a geometry, if the model's system does so too, as Gauss-Krüger does. It is refused at once if the data's own points have their x in the column `y`.

**Test.** `tests/bugs/clients/coordinates_named_north_first_mirror_a_map.py`.

Cost: those two refusals, and that of degrees that are named north first. `from_arrays` keeps such a frame's names, so `lat, lon` there needs `geographic=False`. A table whose `y` is its easting, with nothing else to say so, must be renamed.
A vertical section such as `x, z, y` is no longer written as if it were a map.
