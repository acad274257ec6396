# Ignoring the spelling still misses labels that a formula names

**Found** by the independent testing of the fixes to labels and regions.

**How it showed.** A label that only the new sites have kept its spelling, and so did one that matched both a formula's label and its result.

**Cause.** Only the data was respelt, and by every string.

**Fix.** New sites are respelt too, and results do not count.

**Cost.** None.

**Test.** `tests/bugs/clients/spelling_ignore_still_misses_labels_that_a_formula_names.py`.
