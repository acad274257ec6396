# Regions beside a map ignore the number of draws

**Found** independently, by testing an analyst's work.

**How it showed.** Errors from 3 draws had no warning, and 260,000 cells were refused.

**Cause.** Only the cluster had those two rules.

**Fix.** Both routes call them in `Regions`.

**Test.** `tests/bugs/clients/regions_beside_a_map_ignore_the_number_of_draws.py`.
