# A saved fit of R takes hours on another computer's clock

**Found** by the independent testing of the clients.

**How it showed.** A fit of plain `as.POSIXct()` times took its formula's hours in the zone of whichever session loaded it.

**Cause.** Such times name no zone.

**Fix.** The data's moments get the name of the session's zone.

**Cost.** Fits that were saved earlier have no such name.

**Test.** `tests/bugs/clients/a_saved_fit_of_r_takes_hours_on_another_computers_clock.py`.
