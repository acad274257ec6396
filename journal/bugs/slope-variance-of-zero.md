# A slope's variance of zero depended on the units of its column

**Found by** the independent testing of the numbers.

**How it showed.** With a satellite's column in molecules a square centimetre, a predicted variance was outside its bound at 7e19. At 9e21 the point was refused, and a fit had no test.

**Cause.** A variance of zero is raised to 1e-50, so that the ridge is finite. That was chosen for indicators. A loading has the size of its column.

**Fix.** The floor is divided by the square of the block's largest loading, which the pass that lists the knots now finds too (Lemma 30). Scaling the loadings instead would have touched every query that reads them.

**Cost.** None.

**Tests.** `numbers/a_slope_variance_of_zero_depends_on_the_units_of_its_column` in `tests/bugs`. The climbing search draws columns from 1e-25 to 1e25.
