# `spelling ignore` splits a label that a term takes from two columns

> Open. No fix has been tried yet.

**Found** by the independent testing of [the last mend](spellings-in-terms-of-several-columns.md). Under `ifelse(h > 0.5, now, before)`, with `urban` in one column and `Urban` in the other, the factor has six levels for three. Means were off by 0.69, in Python and R. The Python of 5f7bdd7f has it too.

**Cause.** Columns share their spellings only if a term compares them (`_compared` in `spellings.py`, and its twin in R). Those that it hands on should share them too.

**Test.** `clients/spelling_ignore_splits_a_label_that_a_term_takes_from_two_columns`, expected to fail.
