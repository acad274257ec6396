# The shell's scale ignores that a column is a factor

**Found** by the independent testing of the clients.

**How it showed.** `--factors zone --scale zone` fitted a trend in the zones' numbers, and refused codes such as 01.

**Cause.** The scale's columns were added without the declared factors.

**Fix.** One function adds the terms of both. See [the design](../decisions/terms.md).

**Cost.** Such a fit must be made again.

**Test.** `tests/bugs/clients/the_shells_scale_ignores_that_a_column_is_a_factor.py`.
