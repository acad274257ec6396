# R drops effects of the coordinates at new points

**Found** by the independent testing of the clients.

**How it showed.** `effects = ~ floor(x / 10e3)` gave sf points no effects.

**Cause.** Their coordinates were not yet columns, so the labels seemed to be left out.

**Fix.** The coordinates count as columns.

**Cost.** None.

**Test.** `tests/bugs/clients/r_drops_effects_of_the_coordinates_at_new_points.py`.
