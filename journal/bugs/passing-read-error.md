# One failed read was blamed on the data

**How it showed.** One read of a sound copy failed with EIO, or gave a wrong byte, just once. The evaluation, fit or upload was refused for good as `invalid_input`. Found by a tester of the core.

**Cause.** After a parser's complaint the file was read again, and if that passed the complaint stood. The failure of the first reading was ignored. A parser that stops at a bad row never comes to the hash at all.

**Fix.** Readings of one file must agree: the first leaves a short hash for each chunk, and later ones are held against those. A file whose reading has failed or disagreed is not blamed, and the next try opens it afresh.
The check of an upload does the same, and answers `unavailable`.

**Tests.** `tests/bugs/hangs/one_failed_read_is_blamed_on_the_data.py`, and a unit test in `content.rs`.

Cost: 8 bytes for each 128 KiB of an open file. An upload that is refused is read twice.
