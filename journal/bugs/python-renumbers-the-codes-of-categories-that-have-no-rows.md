# Python renumbers the codes of categories that have no rows

**Found** by the independent testing of the fixes to terms.

**How it showed.** With `I(grade.cat.codes)` and an unused category, the codes 0, 1, 3, 4 became 0, 1, 2, 3. No release had this.

**Cause.** The first fix of [a warning about such categories](an-unused-category-gives-a-warning-that-pandas-will-make-an-error.md) removed them from the model's rows.

**Fix.** They are removed only from columns that no expression computes with.

**Cost.** None.

**Test.** `tests/bugs/clients/python_renumbers_the_codes_of_categories_that_have_no_rows.py`.
