# A first new site with a gap shifts all predictions

**Found** independently, by testing the clients and files.

**How it showed.** Four sites got three predictions.

**Cause.** Any first row with a word and no number passed for units.

**Fix.** Units are words above numbers, in the columns with known names. The shell says when it passes over them.

**Test.** `tests/bugs/clients/a_first_new_site_with_a_gap_shifts_all_predictions.py`.
