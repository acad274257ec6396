# R ignored the units of new sites' coordinates

**How it showed.** With the data in m and the new sites in km, both of the class `units`, the map was of other places. Found by a tester of the clients.

**Cause.** The model learnt the units of its covariates, but not of its coordinates.

**Fix.** It learns and converts both alike.

**Tests.** `tests/bugs/clients/r_ignores_the_units_of_new_coordinates.py`.

Cost: none. A fit that was saved earlier does not know those units.
