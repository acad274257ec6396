# A saved fit cannot map rows that lack a kind of sensor

**Found** independently, by testing an analyst's work.

**How it showed.** On a day when one kind of sensor was silent, all three clients refused to map with the fit.

**Cause.** Each numbered the levels anew, and then demanded the fit's.

**Fix.** Nuggets go by their labels. The mean is estimated again, so a factor needs only the levels that the rows have. In R, a first fix gave a factor with one level no contrasts. The search among messy files found that `~ 0 + type` then had no mean at all. Such a factor now gets a second level, whose columns are dropped.

**Test.** `tests/bugs/clients/a_saved_fit_cannot_map_rows_that_lack_a_kind_of_sensor.py`.
