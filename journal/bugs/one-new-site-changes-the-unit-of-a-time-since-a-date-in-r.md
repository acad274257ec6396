# One new site changes the unit of a time since a date in R

**Found** by the independent testing of the clients.

**How it showed.** With `as.numeric(at - as.Date(...))`, one new site at that midnight made the others' terms 3,600 times too large.

**Cause.** R takes the unit of a difference of moments from the least of them, and the rule that refuses such terms did not know that a date becomes a moment there.

**Fix.** Each difference keeps the unit that it had on the fit's own rows. To refuse the term would have broken saved fits that were right. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/one_new_site_changes_the_unit_of_a_time_since_a_date_in_r.py`.
