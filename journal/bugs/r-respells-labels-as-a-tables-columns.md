# R respelt labels as a table's columns, or as what a function recodes them to

**Found** by the independent testing of the fixes to labels. No release had this.

**How it showed.** Under `spelling = "ignore"`, `shares[kind, "Urban"]` lost the rows of `urban`. A user's function that recodes `kind` before comparing it gave a wrong log-likelihood in silence. One that takes it by `...` ended in an internal error.

**Cause.** `compared_with` took the `names()` of anything that is indexed, followed an argument past an assignment to it, and had no name for one in `...`.

**Fix.** A table gives the names of the dimension that the column indexes. A function is not entered if it assigns to that argument, or has no name for it.

**Cost.** A function that assigns to its argument now counts as [converting the column](spelling-ignore-misses-converted-labels.md).

**Test.** `tests/bugs/clients/r_respells_labels_as_the_columns_of_a_table_that_looks_them_up.py`.
