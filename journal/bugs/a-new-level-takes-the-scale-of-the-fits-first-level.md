# A new level takes the scale of the fit's first level

**Found** by the independent testing of the clients.

**How it showed.** In the shell and Python, a later file whose first level was new got the scale of the fit's first level. A file that lacked a level was refused (K77).

**Cause.** The record named a factor's terms, which leave out its first level.

**Fix.** It has all the levels. Later rows are coded by those, so they may lack some, and a new one is refused. See [the design](../decisions/terms.md).

**Cost.** Fits that the shell saved earlier have no such record, and behave as before.

**Test.** `tests/bugs/clients/a_new_level_takes_the_scale_of_the_fits_first_level.py`.
