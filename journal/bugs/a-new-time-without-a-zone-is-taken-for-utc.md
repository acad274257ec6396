# A new time without a zone is taken for UTC

**Found** independently, by testing the clients and files.

**How it showed.** A map for 08:00 was made for 01:00.

**Cause.** The reader dropped the data's offsets.

**Fix.** It reports the least and the greatest. New times take the data's one offset or zone. If the data has several offsets, they need their own.

**Test.** `tests/bugs/clients/a_new_time_without_a_zone_is_taken_for_utc.py`.
