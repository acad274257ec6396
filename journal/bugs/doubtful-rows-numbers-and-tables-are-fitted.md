# Doubtful rows, numbers and tables are fitted

**Found** by trying inputs like those of the cases that independent testing had found.

**How it showed.** Rows such as `Total 2023` and `%7` were fitted. One stray `12.5` overruled `decimal comma`. `1 390 €` and thin spaces made factors. A CSV file among workbooks passed for the named sheet. Of two ZIP members with one name, one was lost, and so was `licenses.csv`. The unit `0.01` was refused. A formula without a value was a gap, and packed Parquet got advice on encodings.

**Cause.** Each rule knew only the forms that had been seen.

**Fix.** Thin spaces and that unit are read. The others are refused, with their cause. Totals are still told only by a word, so a row of sums without one is fitted.

**Test.** `tests/bugs/clients/doubtful_rows_numbers_and_tables_are_fitted.py`.
