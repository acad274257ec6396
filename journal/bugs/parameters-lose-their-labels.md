# A fit's parameters go to the other pollutant or kind of sensor

**Found** by independent testing of the fixes for tables and clients.

**How it showed.** A fit of `pm,no2` mapped `no2,pm` with each other's variances. `fixed=fit.parameters._asdict()` gave nuggets to other kinds.

**Cause.** The parameters go by place. Nothing compared the pollutants' names, and a mapping had no labels.

**Fix.** The shell and Python refuse the other order. In Python each nugget carries the labels, so any mapping keeps them.

A series, an array and R's vectors lose any label, and an attribute would not outlast R's `[` or `c()`. So a session knows its fits' estimates by their digits, and refuses one whose place has gone to another label.
The shell checks `--fix` beside `--start fit.json`. Numbers that are typed go by place: `--value no2,pm --fix scale2=10` is the same command whichever order its user had in mind.

**Test.** `tests/bugs/clients/bare_estimates_go_to_the_other_pollutant.py`, `tests/bugs/clients/a_saved_fit_is_applied_to_swapped_pollutants.py`, `tests/bugs/clients/nuggets_in_a_mapping_lose_their_labels.py`.
