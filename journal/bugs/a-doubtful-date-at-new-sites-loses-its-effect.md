# A doubtful date at new sites loses its effect

**Found** by the independent testing of the clients.

**How it showed.** With effects of days, `04/02/2024` was a new level in all three clients.

**Cause.** A label whose readings disagree gets no place, which for effects meant a new level.

**Fix.** `Levels::near_misses` is the one rule for when a label may not pass for a new level. It knows of spellings, values and doubtful dates, and gives each its own advice.

**Cost.** None.

**Test.** `tests/bugs/clients/a_doubtful_date_at_new_sites_loses_its_effect.py`.
