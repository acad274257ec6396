# Python takes a formula's hours on the new sites' own clock

**Found** by the independent testing of the clients.

**How it showed.** Beside a file without offsets, a frame of zoned new sites gave `at.dt.hour` their local hour.

**Cause.** Only the column of times was put on the data's clock.

**Fix.** Every column of moments is. Beside a frame of naive timestamps, whose clock is not known, zoned ones are refused.

**Cost.** Such a frame needs its zone.

**Test.** `tests/bugs/clients/python_takes_a_formulas_hours_on_the_new_sites_own_clock.py`.
