# Parquet's categories of numbers were a trend

**Found** by independent testing of the clients.

**How it showed.** A frame's categories 1, 2 and 7 were a factor. From its Parquet file or partitions they were a trend, in silence. Ordered categories in partitions were compared by the alphabet.

**Cause.** The reader took categories for their values. Python had a second reader for single files, which lost the same.

**Fix.** The reader notes what a file declares: truth values, moments, categories and their order. A term of categories is a factor. With that, Python sends all plain Parquet to the one reader.
The order comes from the dictionary pages, and only from Arrow's C++ writer, which keeps it. Where there is none, a formula that computes with ordered categories is refused.

PyArrow writes the same bytes for partitions of the text `"1"` and of the number 1, unless the table came from pandas. Such partitions are numbers, as in a CSV file.

**Test.** `tests/bugs/clients/categories_of_numbers_in_parquet_become_a_trend.py`, `tests/bugs/clients/ordered_categories_are_compared_as_text.py`.

Independent testing of the fix found one more case, which is mended too: `tests/bugs/clients/ordered_categories_get_another_order.py`.

## The searches afterwards

Both ran on fresh seeds, after this and the other fixes to the reader and the clients. The machine was very busy, so the counts are low.

| Search | Seeds | Minutes | Cases | Wrong |
|---|---|---|---|---|
| combinations | 853855474 | 11 | 43 | 0 |
| messy files | 605477140, 249173045, 197937901 | about 11, with the next | 120 | 0 |
| messy files, `--exports` | 398442604, 127614022, 331983977 | | 90 | 0 |
