# R loses files of a glob with two stars

**Found** independently, by testing the clients and files.

**How it showed.** R read 20 rows of 60 from `data/**/*.csv`.

**Cause.** `Sys.glob` takes `**` for `*`.

**Fix.** All three listers make the one walk that docs/data.md states.

**Test.** `tests/bugs/clients/r_loses_files_of_a_glob_with_two_stars.py`.
