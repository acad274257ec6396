# A grid a turn away gets a wrong scale of the longitude

**Found** by the independent testing of statistical conclusions.

**How it showed.** With `--scale lon` and data from 0 to 360, a grid from -100 to -80 had means 5.8 errors off.

**Cause.** The grid was turned only if `lon` was in the mean.

**Fix.** The shell has one list of terms, and `data/longitude.rs` turns all that read the longitude, for every kind of new site. See [the design](../decisions/terms.md).

**Cost.** A map with a term in `lon` uploads that as a further column.

**Test.** `tests/bugs/clients/a_grid_a_turn_away_gets_a_wrong_scale_of_the_longitude.py`.
