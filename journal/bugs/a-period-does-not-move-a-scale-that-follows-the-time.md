# A period does not move a scale that follows the time

**Found** by the independent testing of the clients.

**How it showed.** With `--time day --scale day`, `--period` was refused, or gave every day the scale of the cells' own `day`.

**Cause.** The list of columns that follow from the time had the mean's terms, and not the scale's.

**Fix.** The shell has one list of terms. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/a_period_does_not_move_a_scale_that_follows_the_time.py`.
