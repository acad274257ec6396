# R could not write the night when summer time ends

**Found** by independent testing of the clients.

**How it showed.** An hourly map was refused for repeated sites.

**Cause.** Layers were told apart by the clock's text, which shows one hour twice.

**Fix.** Such layers are named with their offsets.

**Test.** `tests/bugs/clients/r_cannot_write_the_night_when_summer_time_ends.py`.
