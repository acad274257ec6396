# `--no-intercept` pinned a factor's first level to zero

**How it showed.** The command line fitted another model than Python and R, and one that depended on how the levels were spelt. Found by the audit of 04f2766.

**Cause.** Every factor lost its first level, whether or not a constant term stood in for it.

**Fix.** With no intercept, the first factor keeps every level. A fit records that as `every_level`, so `--fit` still reads an older fit as the model that it was.

**Tests.** `tests/bugs/clients/no_intercept_pins_a_level_to_zero.py`, and the last test of `tests/clients/test_files.py`.

Cost: one more field in a fit's `data`.
