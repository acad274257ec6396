# One input meant two things, or a sound one was refused

**How it showed.** Found by a tester of the clients.

- Python kept empty text and spaces in a GeoParquet file as levels. The shell and R took Parquet's times of day in nanoseconds for numbers, and those in microseconds for labels.
- `from_arrays(table[["y", "x"]], ...)` named the columns by place, and `predict` read a table by name, so the map was transposed. Covariates called `x2, x1` were swapped likewise.
- R added up `replicate = ~ year + month`, which merged replicates.
- Python could not fit 80 levels with Cyrillic names, or take a NumPy integer as `draws` or `seed`.
- A fit with a category of periods, durations or dates, or a sparse column, could not be saved, or not be loaded.

**Cause.** In that order: GeoPandas' table skipped the tidying of other Parquet files, and the library gives nanoseconds as a count; two ways to name a column; a formula was evaluated as arithmetic; JSON with six bytes for a letter and no NumPy;
Parquet keeps only text as categories.

**Fix.** The same tidying for both, and text for every time of day. A frame keeps its own names if one of them would go to another column. Columns that are joined by `+`, `:`, `*` or `/` make one label. JSON is sent as UTF-8.
A saved fit holds such levels in a member of their own, and labels of mixed types are refused with a remedy.

**Tests.** `tests/bugs/clients/one_input_means_two_things.py`, and `times of day` in `tests/clients/test_files.py`.

**Found by a tester of the fix.** `from_arrays` made a third column a coordinate even if it was the time or the noise, and refused a `crs` in degrees. R still added up `~ year(date) + month(date)`, and merged the two hours that
share a name when the clocks go back. Any operands but constants now make one label, with moments in UTC.
Tests: `tests/bugs/clients/from_arrays_makes_a_time_a_coordinate.py`, `tests/bugs/clients/r_adds_up_the_parts_of_a_replicate.py`, `tests/bugs/clients/units_of_coordinates_are_overlooked.py`.

Cost: arithmetic on the columns of R's `replicate` needs `I()`. Format: a saved fit may have further members; earlier files load as before.
