# Codes lost their zeros in R's formulas, and a named layer was passed over

**Found** by independent testing of the clients.

**How it showed.** `code %in% c("01", "10")` missed the 01 of a CSV file. A GeoPackage's only layer stood in for the one that `table` named. Python refused `log(yield)` and `np.where` with text.

**Cause.** An operand of digits was always a number. Only workbooks and archives compared their table's name.

**Fix.** R reads such a column as text if the formula slices it or compares it with padded text. A GeoPackage of data must have the named layer. Python quotes keywords that are columns.

Two refusals stay on purpose, since each is what a lost part of the data looks like: a file of no bytes in a folder, and zeros after the end of gzip.

**Test.** `tests/bugs/clients/codes_keywords_and_layers_are_misread.py`.
