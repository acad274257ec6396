# Ignoring the spelling takes a formula's other strings for labels

**Found** by the independent testing of the fixes to labels and regions.

**How it showed.** `ifelse(startsWith(kind, "urb"), "Urban", "Other")` respelt `urban` as `Urban`, which was then "Other". No release had this.

**Cause.** The first fix took every string of an expression for a label.

**Fix.** Only those count that the bare column is compared with, matched in, or looked up by.

**Cost.** None.

**Test.** `tests/bugs/clients/spelling_ignore_takes_a_formulas_other_strings_for_labels.py`.
