# Tiny values were blamed on the hardware

**How it showed.** Any map from values near 1e-100 failed as `internal`, and rang the alarm for damaged memory. Found by the audit of 04f2766.

**Cause.** Finishing a tile drops numbers below 5e-91, since subnormal products stall a CPU. A map's copy of the solution got its checksum before that. The tiles
with the results dropped such numbers too, though they are in the data's own units: with a variance of 1e-95, every predicted variance was zero.

**Fix.** Those tiles only carry numbers, and now keep them bit for bit. The solves still drop what is so small beside the matrix, and a prediction's bound now allows for that.

Values 1e38 times the model's deviation rang the same alarm. They overflow the multiscale method, and two copies of the mean's weights then compared as unequal because they were not
numbers. They are now compared by their bits, and the method gives way as inaccurate.

**Test.** `tests/bugs/numbers/tiny_values_are_blamed_on_the_hardware.py`, and `test_a_map_is_the_same_in_tiny_units` in `tests/test_maps.py`.
Also `test_huge_values_are_not_blamed_on_the_hardware` in `tests/test_mean.py`.

Cost: none.
