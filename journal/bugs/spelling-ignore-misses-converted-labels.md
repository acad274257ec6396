# Ignoring the spelling misses the labels that a converted column is compared with

> Open, in Python and R. 5f7bdd7f has it too.

**Found** by the independent testing of the fixes to labels. The data has both `Urban` and `urban`, and the mean is `I(as.character(kind) %in% c("urban", "road"))`. Means are off by 4.28, with no refusal. With the rows reversed they are right.

**Cause.** A label takes the formula's spelling only where the [bare column is compared with it](spelling-ignore-takes-a-formulas-other-strings-for-labels.md), and otherwise that of its first row. `factor(kind)`, `kind.values`, `grepl` and `str.contains` escape likewise.

**To try.** Stop reading the formula for labels. Work out the term under each spelling that the data has, and refuse if they differ.

**Test.** `tests/bugs/clients/spelling_ignore_misses_labels_that_a_converted_column_is_compared_with.py`, which is expected to fail.
