# R ignored the units of new sites' coordinates

**How it showed.** With the data in m and the new sites in km, both of the class `units`, the map was of other places. Found by a tester of the clients.

**Cause.** The model learnt the units of its covariates, but not of its coordinates.

**Fix.** It learns and converts both alike.

**Tests.** `tests/bugs/clients/r_ignores_the_units_of_new_coordinates.py`.

**Found by a tester of the fix.** R used the bare numbers of a depth in km beside x and y in m, and of new sites in km if the data had only a `crs`. Both are now refused, with advice.
Python raised a `TypeError` at new sites if a formula used a duration. Test: `tests/bugs/clients/units_of_coordinates_are_overlooked.py`.

**Found by a tester of that fix.** At first those coordinates were converted. Then `cholla_grid` was scaled twice, and so was `x / 1000`, which keeps the unit of `x`. The conversion is taken back, and the unit of an expression in `coords` is not looked at.
Test: `tests/bugs/clients/r_believes_stale_units_and_remarks.py`.

Cost: coordinates in km beside a `crs` in metres need `units::set_units`, even where no new site would be projected. A fit that was saved earlier does not know those units.
