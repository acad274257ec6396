# R drops the z of a file of two pollutants

**Found** independently, by testing the clients and files.

**How it showed.** Two pollutants with `x,y,z` were fitted in the plane.

**Cause.** The file became a frame before its coordinates were chosen.

**Fix.** The columns are stacked after the sites are found.

**Test.** `tests/bugs/clients/r_drops_the_z_of_a_file_of_two_pollutants.py`.
