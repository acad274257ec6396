# R forgets a constant when it maps new data

**Found** independently, by testing the clients and files.

**How it showed.** `predict(fit, data = )` used the last `cap` of a loop.

**Cause.** The fit's constants were not passed on, and a plain prediction changed its terms in place.

**Fix.** They are passed on, and the terms are copied.

**Test.** `tests/bugs/clients/r_forgets_a_constant_when_it_maps_new_data.py`.
