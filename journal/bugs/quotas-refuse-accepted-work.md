# Quotas refused an operator's work, and maps that were already computed

**How it showed.** A map was accepted, computed, and thrown away as `over_quota`, even for an operator. The quota of `seconds` failed an operator's fit.
Found by the audit of 04f2766.

**Cause.** Nodes stored a map's file, and drove a fit, as an analyst of the owner's name. And nothing was checked for the file until it was written.

**Fix.** A fit records whether an operator opened it, and is driven with that role. A submission states the most that its file can take. That is checked and charged at once, and given back
when the evaluation ends. The file itself is then never refused. Without the charge, an analyst could queue any number of maps within a quota that holds one.

**Tests.** In `tests/bugs/memory`: `quotas_refuse_an_operators_maps.py` and `the_seconds_quota_stops_an_operators_fit.py`. The last test of `tests/test_loans.py`.

Cost: new fields in the format, which older folders lack; an operator's fit from before this release is still driven as an analyst's. The bound is about a quarter above a usual file, so a map that would only just have fitted is refused.
