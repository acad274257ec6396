# A stalled fit did not say what it waited for

**How it showed.** While a member of its gang was paused, an evaluation had `waiting_for`, and its fit had none. Found by a tester of the promises.

**Cause.** A fit said only that it waited for its turn or for a starting point. Of its evaluation it passed on only the `notice`.

**Fix.** A running fit that is asked for singly also passes on the `waiting_for` of its oldest unfinished evaluation. The page shows it. So does the command line, which
used to say "looking for a starting point" while a fit waited for the `optimizers` quota.

**Tests.** `test_a_fit_says_what_its_evaluation_waits_for` and the one after it in `tests/test_progress.py`.

Cost: none in time. Earlier releases of the Python and R clients print "finding a start" for any such reason.
