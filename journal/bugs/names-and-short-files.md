# Names in another case, and byte order marks, were refused

**Found** by independent testing, and by giving the shell 370 variants of a table, a workbook, new sites, regions, polygons and a saved fit. Python and R got those of the first three.

**How it showed.** `table="ozone"` missed `Ozone`, and `--keep`, `--regions` and `--weights` missed a header in capitals. If `table` named a layer without a geometry, another was fitted.
A fit that PowerShell had saved was refused, and a byte order mark became part of a token. Two spellings of a polygon's name made two regions. The command that `cholla up` prints broke at an apostrophe.

**Cause.** Each of these had its own comparison of names, or its own way from bytes to text.

**Fix.** A name matches in any case, if only one does. `table::read_text` reads fits, polygons, keys and tokens. Polygons' names are tidied as labels are, and printed paths are quoted.

**Test.** `tests/bugs/clients/a_table_named_in_another_case_is_refused.py`, `tests/bugs/clients/short_files_as_editors_save_them_are_misread.py`.

**Cost.** A secret whose file begins with a byte order mark is now another secret.
