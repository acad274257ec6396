# Durations in Parquet were read without their unit

**How it showed.** A covariate held durations, in seconds in the data and in milliseconds at the new sites. `cholla predict` gave 3,483 where 380 was right, with no warning. Found by following up a tester's lead.

**Cause.** Parquet has no type for durations. Arrow and pandas store a bare count, and put its unit in their own copy of the schema, which the command line did not read. R reads Parquet through it. Python refuses durations as numbers.

**Fix** (`cli/data/durations.rs`). That schema is read, and each count becomes seconds with every digit. The command line says so.

A tester of the fix found that Python did take the counts of a categorical column of durations, which PyArrow reads as integers. It now reads that schema too, and treats them as other durations.
The next tester found that it read a whole folder in its first piece's unit, and passed over a file with a geometry. Now each piece is read in its own. A third found that a piece with only gaps was then refused, which is mended (`a_piece_without_durations_spoils_the_folder`). pandas then gave the durations the first piece's type, so they are now put in after it has read the rest (`gaps_of_text_turn_durations_into_counts`, `gaps_of_text_or_integers_spoil_the_folder`). That missed a column whose name is a number (`durations_in_a_numbered_column_become_counts`).

**Tests.** `test_durations_are_seconds_at_the_shell_in_any_unit` in `tests/clients/test_files.py`. In `tests/bugs/clients/`: `categories_of_durations_are_read_as_counts` and `durations_in_pieces_or_beside_a_geometry_lose_their_unit`.

Cost: a fit that an earlier release made of durations in another unit has its parameters in that unit, if they were its times, coordinates, values or noise. It must be fitted again. Bare numbers at new sites mean seconds.
