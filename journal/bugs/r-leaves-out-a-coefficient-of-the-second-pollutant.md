# R leaves out a coefficient of the second pollutant

**Found** independently, by testing an analyst's work.

**How it showed.** `cbind(pm, co) ~ 0 + altitude + type` had seven coefficients for eight.

**Cause.** R's coding of interactions depends on the order of the terms.

**Fix.** The second pollutant gets each column of the first one's design again.

**Test.** `tests/bugs/clients/r_leaves_out_a_coefficient_of_the_second_pollutant.py`.
