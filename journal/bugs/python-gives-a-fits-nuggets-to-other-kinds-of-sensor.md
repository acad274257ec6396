# Python gives a fit's nuggets to other kinds of sensor

**Found** independently, by testing an analyst's work.

**How it showed.** Where `trial` had replaced `mid`, the monitors got the nugget 25 for 1.

**Cause.** `fit.parameters` had no labels.

**Fix.** It carries them, and a model matches them with its own. An unknown label is refused. A plain mapping still goes by position.

**Test.** `tests/bugs/clients/python_gives_a_fits_nuggets_to_other_kinds_of_sensor.py`.
