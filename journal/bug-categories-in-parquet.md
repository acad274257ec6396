# Parquet's categories of numbers were a trend

**Found** by independent testing of the clients.

**How it showed.** A frame's categories 1, 2 and 7 were a factor. From its Parquet file or partitions they were a trend, in silence. Ordered categories in partitions were compared by the alphabet.

**Cause.** The reader took categories for their values. Python had a second reader for single files, which lost the same.

**Fix.** The reader notes what a file declares: truth values, moments, categories and their order. A term of categories is a factor. With that, Python sends all plain Parquet to the one reader.
The order comes from the dictionary pages, and only from Arrow's C++ writer, which keeps it. Where there is none, a formula that computes with ordered categories is refused.

PyArrow writes the same bytes for partitions of the text `"1"` and of the number 1, unless the table came from pandas. Such partitions are numbers, as in a CSV file.

**Test.** `tests/bugs/clients/categories_of_numbers_in_parquet_become_a_trend.py`, `tests/bugs/clients/ordered_categories_are_compared_as_text.py`.

Independent testing of the fix found one more case, which is mended too: `tests/bugs/clients/ordered_categories_get_another_order.py`.
