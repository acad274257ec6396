# R cannot simulate two pollutants

**Found** independently, by testing the clients.

**How it showed.** `simulate()` asked for `--value A,B`. `predict(fit)` had no column of times or pollutants.

**Cause.** The program was given the stacked rows. The fit kept only its marks' numbers.

**Fix.** The program is given a column for each pollutant, and the fit keeps the marks.

**Test.** `tests/bugs/clients/r_cannot_simulate_two_pollutants.py`.
