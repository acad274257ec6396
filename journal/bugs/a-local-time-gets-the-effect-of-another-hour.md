# A local time gets the effect of another hour

**Found** by trying inputs like those of the cases that independent testing had found.

**How it showed.** With effects by the hour, R gave a new `03:00` the effect of 03:00 in UTC, and none at all if another new label was unknown. A formula took its hours from text in another offset. In Python and R, `Urban` passed for a new level beside `urban`.

**Cause.** R sent its moments for matching in UTC and without an offset, and threw all matches away if one label had none. Only the shell looked for near misses.

**Fix.** Moments are matched with their offsets, and each match is kept. The reader finds near misses for all three doors. R refuses a formula's new times on another clock.

**Test.** `tests/bugs/clients/a_local_time_gets_the_effect_of_another_hour.py`.
