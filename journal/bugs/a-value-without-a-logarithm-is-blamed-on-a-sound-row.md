# A value without a logarithm is blamed on a sound row

**Found** independently, by testing an analyst's work.

**How it showed.** Python and R named row 170 for row 200, after 30 rows were dropped.

**Cause.** The cluster counts the rows that it was sent. Only one of its refusals was renumbered, and only in fits and likelihoods.

**Fix.** Both refusals that name a row are renumbered, in maps and folds too.

**Test.** `tests/bugs/clients/a_value_without_a_logarithm_is_blamed_on_a_sound_row.py`.
