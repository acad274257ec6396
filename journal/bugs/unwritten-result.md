# A result that could not be written was reported as success

**How it showed.** `cholla fit data.csv --json > fit.json` on a full disk ended with status 0. Its cluster ended with it, so the fit was gone. Found by the audit of 04f2766.

**Cause.** Every error of standard output was taken for a closed pipe.

**Fix.** Printing a result can fail, and every command passes that on. Only a closed pipe is no error. Standard output and result files are synced, since a network's file system
reports a full disk no sooner. A result that cannot be written goes to standard error if it is short. A long one, or the contents of `--out`, `--map`, `--sheet` or `--trace`,
goes to a private temporary file, which the error names. A new token goes to neither.

**Tests.** `tests/bugs/lost-data/a_result_that_cannot_be_written_exits_with_zero.py`, `tests/test_unwritable.py`.

Cost: one sync for each file of results.
