# R added minutes as hours

**Found** by independent testing of the clients.

**How it showed.** `time = ~ date + hour / 24 + minute / 24` was fitted as written.

**Cause.** Each part needed only the factor of some unit.

**Fix.** A column that is named for a unit must be added in that unit, outside `I()`.

**Test.** `tests/bugs/clients/r_adds_minutes_as_hours.py`.
