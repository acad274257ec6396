# Python and R did not say what a fit waits for

**How it showed.** Found by a tester of the promises, in the code. Both clients showed "finding a start" for any `waiting_for`, even for a turn under a quota.

**Cause.** The words were fixed. Python also showed them only before the first result, and its bar was not drawn again while the count stood still. R wrote over them at once.

**Fix.** Both show what `waiting_for` says. Python's bar is drawn after every answer, and R gives each new reason a line.

**Test.** `tests/clients/test_waiting.py`.

Cost: none.
