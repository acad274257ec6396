# Ignoring the spelling makes a formula miss a whole level

**Found** by the independent testing of the clients.

**How it showed.** Under `spelling ignore`, one `Urban` in the first row made `kind == "urban"` false in every row.

**Cause.** Merged labels take the spelling of their first row.

**Fix.** A label that a formula names gets the formula's spelling.

**Cost.** A formula that takes a label apart, as by its first letter, still sees the first row's spelling.

**Test.** `tests/bugs/clients/ignoring_the_spelling_makes_a_formula_miss_a_whole_level.py`.
