# Two plain calls on a validation failed

**How it showed.** Python's `validate(groups="station")` raised `TypeError`, and R's `plot` of a validation failed. Found by the audit of 04f2766.

**Cause.** Python took the name for the labels. R's validation was a bare list.

**Fix.** A Python model looks the name up in the table that it was made from. R's validation has a class, whose plot maps the standardized residuals.

**Tests.** `test_groups_by_name` in `tests/clients/test_python_frames.py`, and the last test of R's `test-cells.R`.

Cost: a Python model keeps the user's table alive. It does not save or pickle it.
