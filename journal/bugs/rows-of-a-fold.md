# A fold blamed a repeated site on other rows

**Found** by trying siblings of the value without a logarithm.

**How it showed.** Rows 50 and 42 were named for 61 and 51.

**Cause.** A fold's evaluation counts only the rows of the other folds.

**Fix.** Each client turns those into the data's rows first.

**Test.** `tests/bugs/clients/a_fold_blames_a_repeated_site_on_other_rows.py`.
