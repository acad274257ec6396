# A new site without coordinates still vanishes

**Found** independently, by an attempt to break the fixes of the reader.

**How it showed.** Four new sites got three predictions, if one was `,`, `TBD,TBD,1` or `NA,NA,1a`.

**Cause.** They passed for an empty row or for units.

**Fix.** The last gets NaN. The others are [refused](a-new-site-passes-for-units-or-an-empty-row.md).

**Test.** `tests/bugs/clients/a_new_site_without_coordinates_still_vanishes.py`.
