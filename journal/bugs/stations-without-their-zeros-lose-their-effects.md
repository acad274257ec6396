# Stations without their zeros lose their effects

**Found** by the independent testing of the clients.

**How it showed.** With effects of stations `001`, new sites with `1` were new levels in the shell and Python. Means were off by 5.6.

**Cause.** The rule for near misses knew only of case and accents. R and Python each had a guard of their own for some uses.

**Fix.** `Levels::near_misses` is the one rule for when a label may not pass for a new level. It knows of spellings, values and doubtful dates, and gives each its own advice. The clients' own guards are gone.

**Cost.** Labels that differ only so need `spelling keep` to be two.

**Test.** `tests/bugs/clients/stations_without_their_zeros_lose_their_effects.py`.
