# A word in an unused column gets a sound table refused

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** A quality of `average` in five rows was taken to mark rows of means.

**Cause.** Totals had come to be sought in every column.

**Fix.** In the midst of a row, a word for a mean counts only in the last rows, or in a column of many different names.

**Test.** `tests/bugs/clients/a_word_in_an_unused_column_gets_a_sound_table_refused.py`.
