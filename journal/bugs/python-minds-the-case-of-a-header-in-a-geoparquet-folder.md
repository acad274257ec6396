# Python minds the case of a header in a GeoParquet folder

**Found** by independent testing of the fixes for clients.

**How it showed.** With `CO` in one file and `co` in another, half of that pollutant's values were lost.

**Cause.** The files were joined by their exact names.

**Fix.** Other fixes had removed the cause when the case was added: each file's header is [spelt by the reader](python-minds-the-case-of-a-parquet-header.md), and only the columns that all files have are kept.

**Test.** `tests/bugs/clients/python_minds_the_case_of_a_header_in_a_geoparquet_folder.py`.
