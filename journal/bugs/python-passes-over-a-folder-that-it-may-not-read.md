# Python passes over a folder that it may not read

**Found** independently, by a review of the code.

**How it showed.** Half of the rows were left out in silence.

**Cause.** `glob.glob` swallows errors.

**Fix.** All three listers make the one walk that docs/data.md states. It fails on any error.

**Test.** `tests/bugs/clients/python_passes_over_a_folder_that_it_may_not_read.py`.
