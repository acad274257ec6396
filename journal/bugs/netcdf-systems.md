# NetCDF cells were misplaced, and a map was upside down

**How it showed.** New sites were put in the wrong place if a file's axes were in a satellite's radians, in `1000 m` or in feet. So they were if its system was given as `proj4` or `epsg_code`, or named in CF's long form
or not at all. A map that Python saved without a system was upside down to GDAL and terra. Found by a tester of the clients. Their developer found that R did not unpack packed axes.

**Cause.** Both clients knew only km, and took a system that they could not read for none, and so for the model's. GDAL takes the rows of unmarked axes to run northwards.

**Fix.** `systems.py` and `systems.R` follow the same steps: find the variable, read the first statement in it that can be read, and give the system the unit of the axes. An unknown unit or system is refused.
So are new sites whose raster names a variable that it lacks, unless its axes are degrees or the model has no system. Axes in metres beside a system in another unit are refused too, except
from GDAL and terra, which write that of any unit. Python marks the axes of every map.

**Tests.** `tests/bugs/clients/a_netcdf_files_units_or_system_are_misread.py`, `tests/bugs/clients/a_netcdf_map_without_a_system_is_mirrored.py`.

**Found by a tester of the fix.** CF's parameters won over an exact code beside them, though the libraries fill in what they lack. They now come last, and a file whose two statements are half a degree apart is refused.
A system in an attribute of the file or the layer is read by both clients. Axes with no system are refused if they state another unit than the model's. Axes whose unit would put them beyond the Earth were converted by hand:
beside a system they are refused, and without one that unit is ignored. Five kinds of sound file that the fix refused are read again, such as degrees beside an unknown `grid_mapping_name`.
Tests: `tests/bugs/clients/a_netcdf_files_system_is_overlooked.py`, `tests/bugs/clients/units_of_coordinates_are_overlooked.py`.

**Found by a tester of that fix.** At first such axes were converted, and gave the model's system their unit. But terra writes `meter` of any axes, xarray keeps `units` through `x / 1000`, and R kept the unit after `terra::project`.
So a right `crs`, and even a raster's own system, was rewritten in silence. The conversion is taken back: that unit can now only cause a refusal, and never where the raster has a system. In the data, metres yield to the user's `crs`.
An attribute that names no system, such as an empty `proj4`, is ignored. One that cannot be read counts as a missing system, so it is refused only at new sites that need it.
Tests: `tests/bugs/clients/a_stale_unit_overrules_the_users_system.py`, `tests/bugs/clients/r_believes_stale_units_and_remarks.py`.

Cost: a projected layer that was taken from a dataset without its system, as by `xarray.open_dataset(path).layer`, must be opened with `decode_coords="all"` to serve as new sites. A raster without a system must be given one if its axes state another unit than the model's, even if they state it wrongly.
