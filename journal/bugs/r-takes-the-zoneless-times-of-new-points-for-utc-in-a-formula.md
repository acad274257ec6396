# R takes the zoneless times of new points for UTC in a formula

**Found** by the independent testing of the clients.

**How it showed.** Times without offsets in a GeoPackage or GeoJSON were two hours off beside zoned data.

**Cause.** Their lack of a zone was heeded only if the data's dates had been text.

**Fix.** It is always heeded.

**Cost.** None.

**Test.** `tests/bugs/clients/r_takes_the_zoneless_times_of_new_points_for_utc_in_a_formula.py`.
