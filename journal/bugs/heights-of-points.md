# The Z of points was ignored, and Python refused its own maps

**How it showed.** Samples from boreholes, as points with a Z, were fitted as if they lay in a plane, by Python and by R, in silence. Python refused a GeoPackage that it had written for a model in three
dimensions, and a NetCDF map that it had written with draws. Found by a developer of the clients.

**Cause.** Both clients took two coordinates from a geometry. Python wrote the third only as the Z, and took the dimension `draw` for one along which the user must choose.

**Fix.** A Z that varies is the coordinate `z`, as that column of a file is. One that is the same everywhere says nothing, and one that equals the value is no coordinate. Where its meaning is in doubt it is refused:
beside degrees, in another unit, or if the model uses a column that repeats it or has its name. The Z of new points stands only for `z`, since it may run the other way from a `depth`. So Python also writes a third
coordinate of another name as a column. Draws are read back as layers.

**Tests.** The last four of `test_python_frames.py`, and the last of R's `test-sources.R`.

**Found by a tester of the fix.** A value that repeated the Z only to the cm, or in single precision, was a coordinate too. A column now repeats the Z if one is the other rounded, or if they differ by under 1% of its range.
In R the Z replaced the user's own variable `z`. That now counts as a column, so it is used beside a constant Z, and refused beside one that varies. Test: `tests/bugs/clients/the_z_of_points_makes_another_model.py`.

Cost: points in degrees with altitudes, as from a GPS, now need their coordinates named or their Z dropped. Projected points with elevations give a model in three dimensions unless that is done. terra's `SpatVector` has no Z to read.
