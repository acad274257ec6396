# A result that is cut short is taken for whole

**Found** independently, by a review of the code.

**How it showed.** Through a proxy that speaks HTTP/1.0, a map that was cut in its last number was printed, and one cut between rows panicked the shell.

**Cause.** Any short piece was taken for the last.

**Fix.** All three clients compare each piece with the dataset's listed size. That costs one more request for each file.

**Test.** `tests/bugs/clients/a_result_that_is_cut_short_is_taken_for_whole.py`.
