# Under REML with merged rows, a lost information on the nugget was given

**How it showed.** Found by a tester of the numbers, in one of 600 drawn gradients. Only two rows were not flagged, they shared a station, and a covariate explained their difference. The nugget's information was 30,000 times too large.

**Cause.** What REML takes off the information within stations is subtracted in closed form (`Deviations::add_information`). Here that left 1e-15 of it, and the errors were 1e-11 of it. The test for a lost information saw only what was left.

**Fix** (`LEAST_LEFT`). The information is withheld if less than 1e-9 of that is left. That limit comes from this case, and is not proved.

**Test.** `tests/bugs/numbers/reml_leaves_only_rounding_of_the_nuggets_information.py`.

Cost: where the mean uses up every difference within stations, and the nugget is tiny, an information that was still right may be withheld.
