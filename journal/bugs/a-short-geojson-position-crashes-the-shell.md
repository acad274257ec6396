# A short GeoJSON position crashes the shell

**Found** independently, by a review of the code.

**How it showed.** `--polygons` panicked.

**Cause.** The library's conversion indexes a position unchecked.

**Fix.** Positions are checked as they are converted. Collections are read, and empty features warn.

**Test.** `tests/bugs/clients/a_short_geojson_position_crashes_the_shell.py`.
