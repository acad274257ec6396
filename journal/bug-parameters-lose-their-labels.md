# A fit's parameters go to the other pollutant or kind of sensor

**Found** by independent testing of the fixes for tables and clients.

**How it showed.** A fit of `pm,no2` mapped `no2,pm` with each other's variances. `fixed=fit.parameters._asdict()` gave nuggets to other kinds.

**Cause.** The parameters go by place. Nothing compared the pollutants' names, and a mapping had no labels.

**Fix.** The shell and Python refuse the other order. In Python each nugget carries the labels, so any mapping keeps them. Bare numbers, as in `--fix` or R's `fixed`, still go by place.

**Test.** `tests/bugs/clients/a_saved_fit_is_applied_to_swapped_pollutants.py`, `tests/bugs/clients/nuggets_in_a_mapping_lose_their_labels.py`.
