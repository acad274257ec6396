# A fit in hours is applied to days

**Found** independently, by testing the clients and files.

**How it showed.** A range of 5 hours was taken for 5 days.

**Cause.** The saved fit did not keep its kind of time.

**Fix.** It keeps `dated`, and `--fit` checks that. Fits that were saved without it cannot be checked.

**Test.** `tests/bugs/clients/a_fit_in_hours_is_applied_to_days.py`.
