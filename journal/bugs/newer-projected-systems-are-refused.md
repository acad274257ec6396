# Newer projected systems are refused

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** `--crs EPSG:9377` was refused as unknown.

**Cause.** The list of systems lacks the newest codes.

**Fix.** An unknown code is taken on the user's word, with a warning.

**Test.** `tests/bugs/clients/newer_projected_systems_are_refused.py`.
