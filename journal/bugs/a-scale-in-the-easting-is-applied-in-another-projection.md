# A scale in the easting is applied in another projection

**Found** by the independent testing of the fixes to terms.

**How it showed.** Python applied a scale in `x` of UTM zone 32 to rows in zone 33, and had 0.025 for 0.92.

**Cause.** A basis said whether it reads the longitude, but nothing of a projected coordinate.

**Fix.** Its settings name the coordinate system, in Python and R, so the cluster refuses another.

**Cost.** None.

**Test.** `tests/bugs/clients/a_scale_in_the_easting_is_applied_in_another_projection.py`.
