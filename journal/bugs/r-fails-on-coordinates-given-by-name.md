# R fails on coordinates given by name

**Found** independently, by testing the clients and files.

**How it showed.** `coords = c("x", "y")` ended in an untyped error.

**Cause.** Only a vector with names became a formula.

**Fix.** Any vector of text does.

**Test.** `tests/bugs/clients/r_fails_on_coordinates_given_by_name.py`.
