# A fit was applied to data in other units

**Found** by independent testing of the clients.

**How it showed.** The shell took a range in km for metres, and Python one in days for hours. R's `data =` left `old$value` as it was. Python moved a nugget that was typed beside a fit's.

**Cause.** Each interface compared only some of what a fit and its later data must share.

**Fix.** All four are refused. Python's parameters carry their units where the data tells them.

**Test.** `tests/bugs/clients/a_fit_in_degrees_is_applied_to_metres.py`, `tests/bugs/clients/python_applies_a_fit_in_days_to_hours.py`, `tests/bugs/clients/r_maps_the_old_values_for_new_data.py`, `tests/bugs/clients/a_typed_nugget_beside_a_fits_is_dropped.py`.

Independent testing of the fix found one more case, which is mended too: `tests/bugs/clients/python_applies_a_fit_in_degrees_to_plain_metres.py`.
