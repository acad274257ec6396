# Python reads a Parquet folder by its first file

**Found** independently, by testing the clients and files.

**How it showed.** Doubles were rounded to the first file's floats, and points in another zone moved by 430 km.

**Cause.** PyArrow and GeoPandas take the first file's schema.

**Fix.** Folders of plain Parquet go to the one reader. GeoParquet is read file by file, and mixed systems are refused.

**Test.** `tests/bugs/clients/python_reads_a_parquet_folder_by_its_first_file.py`.

**Left.** PyArrow still reads single Parquet files and GeoParquet, and names a folder's columns of moments from its first file.
