# Zero bytes hid the lost rows of a torn file

**How it showed.** Where a block of a CSV file had become zeros, its rows vanished, and the stump of the next number became a coordinate. Of 90 cuts, 4 were fitted in silence.

**Cause.** A zero byte counted as invisible, and was trimmed off a cell. Only the first line was searched for one.

**Fix.** Any zero byte in decoded text is refused, with its line. UTF-16 is decoded first, so it reads as before. Uploads are checked too, but stored datasets are not, so they still open.

**Cost.** A zero byte in an unused column, or zeros that only pad a file's end, are refused as well: they look just like lost rows.

**Tests.** `zeros_in_a_torn_file_hide_its_lost_rows`, `tests/test_bad_input.py`, `crates/table/tests/reading.rs`.
