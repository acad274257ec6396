# Spaced thousands make a covariate a factor

**Found** independently, by testing the clients and files.

**How it showed.** A population became a factor of 15 levels.

**Cause.** Such a number was read only with a fraction.

**Fix.** It is read without. A plain space goes with the decimal comma.

**Test.** `tests/bugs/clients/spaced_thousands_make_a_covariate_a_factor.py`.
