# R gives later rows the old rows' scale from a loose vector

**Found** by the independent testing of the clients.

**How it showed.** With `scale = ~ w` and `w` outside the data, later rows in another order got the wrong `w`.

**Cause.** The guard against that was given the mean and the marks, and not the scale.

**Fix.** Every guard of `new_model` takes all the formulas. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/r_gives_later_rows_the_old_rows_scale_from_a_loose_vector.py`.
