# The shell refuses a fit of Python or R with a trend in a coordinate

**Found** by the independent testing of the clients.

**How it showed.** `--fit` refused `value ~ lat` and a scale in `lon`, on the very same file.

**Cause.** Those clients send `(lat)` where the shell sends `lat`, and the names were compared as they stood.

**Fix.** The cluster's rule and the shell match terms without their brackets. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/the_shell_refuses_a_fit_of_python_or_r_with_a_trend_in_a_coordinate.py`.
