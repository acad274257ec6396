# A file name in Latin-1 crashes the shell

**Found** independently, by a review of the code.

**How it showed.** The shell panicked on a folder with `münchen.csv` in Latin-1.

**Cause.** The crate `glob` unwraps each name as UTF-8.

**Fix.** All three listers make the one walk that docs/data.md states. It keeps names as bytes.

**Test.** `tests/bugs/clients/a_file_name_in_latin1_crashes_the_shell.py`.
