# R halves the error of a region over joined sf predictions

**Found** by the independent testing of the fixes to labels and regions.

**How it showed.** Predictions at `sf` points were made in four parts and joined by `rbind()`. With `scale = "value"`, `cholla_regions()` gave a standard error of 0.031 for 0.058.

**Cause.** The parts' draws are independent. `sf` has its own `rbind`, which drops the marks that tell of that in a data frame.

**Open.** The refusal that asks for the scale warns of it. A cure needs a class of its own for such predictions, or a column that names each row's evaluation.

**Test.** `tests/bugs/clients/r_halves_the_error_of_a_region_over_joined_sf_predictions.py`.
