# R maps later rows with another scale if the mean has its term

**Found** by the independent testing of the clients.

**How it showed.** With `ns(h, 3)` in both the mean and the scale, `predict(data =)` had means 2.4 errors off.

**Cause.** The scale shared the mean's column, whose knots were learnt anew.

**Fix.** The mean of later rows shares no column with the fit's scale. See [the design](../decisions/terms.md).

**Cost.** Such a term is uploaded twice.

**Test.** `tests/bugs/clients/r_maps_later_rows_with_another_scale_if_the_mean_has_its_term.py`.
