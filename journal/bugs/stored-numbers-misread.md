# Stored numbers are taken for something else

**Found** by independent testing of the fixes for tables and clients.

**How it showed.** pandas' periods were read as counts, an ASCII grid's 99.900002 as a measurement beside a nodata of 99.9, and `8,589` as 8589 under `decimal comma`.

**Cause.** Parquet's extension types were ignored. GDAL rounds cells, but not the mark, to single precision. Other cells outvoted the user's mark, even a sheet's numbers that had come back from R as text.

**Fix.** A used column of numbers with a foreign type is refused. A cell within single precision of the mark is empty. Beside doubtful text, stored numbers are spelt without a mark. A cell with the user's own mark is never read as thousands.

**Test.** `tests/bugs/clients/pandas_periods_in_parquet_are_read_as_counts.py`, `tests/bugs/clients/the_nodata_of_an_ascii_grid_with_set_digits_is_fitted.py`, `tests/bugs/clients/a_sheets_stored_numbers_overrule_the_decimal_comma_in_r.py`, `tests/bugs/clients/a_stray_decimal_comma_is_read_as_thousands.py`.
