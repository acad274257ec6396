# R applies a scale in metres to later rows in km

**Found** by the independent testing of the clients.

**How it showed.** A scale of a `units` column was nearly flat on later rows in km.

**Cause.** `predict(data =)` learnt all units anew.

**Fix.** Later rows' columns of a scale or a slope are read as the fit's new sites are. The record has their units, so a likelihood refuses another. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/r_applies_a_scale_in_metres_to_later_rows_in_km.py`.
