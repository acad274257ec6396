# Python takes a Parquet folder's numbers for text

**Found** by `tests/clients/test_files.py`, in a trial that sent single Parquet files to the one reader, as folders are.

**How it showed.** A stored 2 did not match the level `02`, and a stored number was not refused where two levels had its value.

**Cause.** Python kept the spellings of such labels, and forgot that they were numbers.

**Fix.** They become numbers again.

**Test.** `tests/bugs/clients/python_takes_a_parquet_folders_numbers_for_text.py`.

The trial itself was dropped. The one reader does not hand over the order of categories, nor integers beyond 2^53 to compute with. Python's formulas have both from a single file, and would lose them in silence.

So `grade > "low"` went by the alphabet in R, and in Python's folders. The reader now refuses ordered categories within an expression (`tests/bugs/clients/ordered_categories_are_compared_as_text.py`). That refuses a sound `grade == "low"` too.

The reader [has since learnt both](categories-in-parquet.md), and now reads single files too.
