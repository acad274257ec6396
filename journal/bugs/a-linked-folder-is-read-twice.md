# A linked folder is read twice

**Found** independently, by a review of the code.

**How it showed.** With `latest -> 2024`, each row of 2024 counted twice.

**Cause.** `**` followed links, and nothing compared the files.

**Fix.** All three listers make the one walk that docs/data.md states. It visits each real path once.

**Test.** `tests/bugs/clients/a_linked_folder_is_read_twice.py`.

**Left.** A hard link counts as a copy does, so its rows are read twice. Base R has no way to tell one.
