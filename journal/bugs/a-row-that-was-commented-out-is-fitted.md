# A row that was commented out is fitted

**Found** independently, by testing the clients and files.

**How it showed.** A faulty row was fitted in spite of its `#`.

**Cause.** `#` before a digit was never a mark.

**Fix.** It is doubted where other rows begin with a number or a date.

**Test.** `tests/bugs/clients/a_row_that_was_commented_out_is_fitted.py`.
