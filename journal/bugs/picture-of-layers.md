# A picture hid all times but one

**How it showed.** `cholla predict --map` drew the first of several times or replicates at each place, and did not say so. Suspected by a tester of the clients, and shown by their developer.

**Cause.** Each pixel shows its nearest row.

**Fix.** That is refused before any work, as it is in Python and R.

**Tests.** `tests/bugs/clients/a_picture_hides_all_layers_but_one.py`.

Cost: a picture takes a file with one layer.
