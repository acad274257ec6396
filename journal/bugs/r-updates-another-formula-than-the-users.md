# R updates another formula than the user's

**Found** independently, by testing the clients.

**How it showed.** `update(fit, . ~ . - (1 | g))` kept the effects, and a fit of two pollutants could not be updated.

**Cause.** `update()` changed the fit's terms, which lack the random one and have the stacked response.

**Fix.** A method gives it the user's formula.

**Test.** `tests/bugs/clients/r_updates_another_formula_than_the_users.py`.
