# A pickled fit of two pollutants cannot leave out groups

**Found** by independent testing of the fixes for clients.

**How it showed.** It refused a label for each row.

**Cause.** The row that each value is from was left out of a pickle, with the user's table.

**Fix.** A pickle keeps those rows. A fit from `cholla.load` still lacks them, and says so.

**Test.** `tests/bugs/clients/a_saved_fit_of_two_pollutants_cannot_leave_out_groups.py`.
