# Coordinates named `y, x` mirrored a map (open in part)

**How it showed.** Found by a tester of the clients. With `coordinates=["y", "x"]`, or `coords = ~ y + x` in R, the fit and a table of new sites were right. But a new raster or new points had their x taken for the model's `y`,
and a table's map was saved with `y` as its x. Nothing warned. So it was with `northing, easting` and `z, y, x`, with or without a `crs`. In degrees, `y` was taken for the longitude.
The command line has only tables, which go by name, and was right.

**Cause.** A geometry's axes were matched with the model's coordinates by place.

**A first fix** went by the names, and refused `y, x` only if the text of the model's system called its easting y. A tester of that fix found that it mirrored maps which had been right: a surveyor's `Y, X`, whose easting is first,
where the system was written as WKT1 or only the raster had one, and in fits that an earlier release had saved.

**Fix.** `east_first` looks for two names that differ only as `east` and `north`, a lone `e` and `n`, or `lon` and `lat` do. Wherever columns meet a geometry, those two are its x and y.
Names that only hint at another order, as `y, x`, `N_m, E_m` and `Northing, East` do, are refused there by `as_geometry`, whatever the system. It needs only the names, so it holds for saved fits too.
The fit itself and tables go by name, and are answered. Other names go by place. The model keeps the user's order, so the format of a saved fit does not change.

**Test.** `tests/bugs/clients/coordinates_named_north_first_mirror_a_map.py`.

**Still open.** `Hoch, Rechts` and a surveyor's `X, Y` go by place, and mirror a map. Reading the system's names for its axes was tried, and failed as above: most people call the easting x in any system, and to refuse `x, y` would refuse them all.
Test: `tests/bugs/clients/a_northing_first_under_another_name_mirrors_a_map.py`, which is expected to fail.
A column called `north` is believed, too. If it holds the x of the data's own points, the model is refused. But an earlier release's fit of such points cannot be told from a table's, and its map, which went by place, is now mirrored.

Cost: `y, x` is refused against a geometry even where it was right, and even if the data's own points showed which is which, for a fit does not keep that. Degrees that are named north first are refused.
`from_arrays` keeps such a frame's names unless it is given `coordinates`, so `lat, lon` there needs `geographic=False`.
A vertical section such as `x, z, y` is no longer written as if it were a map.
