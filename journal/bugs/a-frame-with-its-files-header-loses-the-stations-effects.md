# A frame with its file's header loses the stations' effects

**Found** by the independent testing of the clients.

**How it showed.** With the header `Station` and effects of `station`, a frame of new sites got no effects.

**Cause.** Only a file's names match in any case, and a column of effects may be left out.

**Fix.** A name that differs only in its case is refused.

**Cost.** None.

**Test.** `tests/bugs/clients/a_frame_with_its_files_header_loses_the_stations_effects.py`.
