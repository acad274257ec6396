# R ignored the units of new sites' coordinates

**How it showed.** With the data in m and the new sites in km, both of the class `units`, the map was of other places. Found by a tester of the clients.

**Cause.** The model learnt the units of its covariates, but not of its coordinates.

**Fix.** It learns and converts both alike.

**Tests.** `tests/bugs/clients/r_ignores_the_units_of_new_coordinates.py`.

**Found by a tester of the fix.** R used the bare numbers of a depth in km beside x and y in m, and of new sites in km if the data had only a `crs`. Coordinates that are lengths now get the system's unit, or else that of the first.
Python raised a `TypeError` at new sites if a formula used a duration. Test: `tests/bugs/clients/units_of_coordinates_are_overlooked.py`.

Cost: none. A fit that was saved earlier does not know those units.
