# A formula misses new sites whose label has another case

**Found** by the independent testing of the clients.

**How it showed.** `I(kind == "urban")` mapped new sites with `Urban` as rural, in Python and R.

**Cause.** Near misses were sought only for effects.

**Fix.** They are sought wherever a label may be new.

**Cost.** Such sites need `spelling ignore` or `keep`.

**Test.** `tests/bugs/clients/a_formula_misses_new_sites_whose_label_has_another_case.py`.
