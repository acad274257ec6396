# A period leaves out the effects of its days

**Found** independently, by testing the clients and files.

**How it showed.** `--period 3,3` was several units from `--set day=3`.

**Cause.** Only trends followed a period's times.

**Fix.** All that is read from the time's columns follows them. A time that the data lacks is refused if its cell cannot be known.

**Test.** `tests/bugs/clients/a_period_leaves_out_the_effects_of_its_days.py`.
