# Subtotals, and totals of two words, are fitted

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** Ten rows with the station `Total` were fitted, and so was a last row `UK total`.

**Cause.** A word that came over eight times was taken for a category, and any unknown word beside it made it a name.

**Fix.** A column of many different names has no categories. Other words may stand beside the mark in the last two rows.

**Test.** `tests/bugs/clients/subtotals_and_totals_of_two_words_are_fitted.py`.
