# An unused category gives a warning that pandas will make an error

**Found** by the independent review of other packages' public bug reports.

**How it showed.** A formula on a column with an unused category gave a `Pandas4Warning`.

**Cause.** The category was removed for learning the terms, but not for working them out.

**Fix.** It is removed there too, unless an expression computes with the column. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/an_unused_category_gives_a_warning_that_pandas_will_make_an_error.py`.
