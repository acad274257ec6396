# Hard links, empty columns, squares and recent systems

**Found** by independent testing of the fixes for tables and clients.

**How it showed.** A hard link's rows counted twice. A Parquet column of gaps alone got its folder refused. Python dropped the square in `h*w*h`. EPSG:9057 passed for metres, with a warning that `--json` lacked.

**Cause.** The walk compared real paths. Arrow's null type counted as a type. Only neighbours in a product were compared. The crate of systems lacks the recent ones.

**Fix.** Files are told apart by inode. A column without a type takes the others'. A product may not repeat a name. A list from EPSG's version 11.022 has the unprojected codes that the crate lacks, and the warning is part of the result.

**Test.** `tests/bugs/clients/a_folder_is_misread_for_a_hard_link_or_an_empty_column.py`, `tests/bugs/clients/python_drops_a_square_within_a_product.py`, `tests/bugs/clients/newer_systems_in_degrees_pass_for_metres.py`.
