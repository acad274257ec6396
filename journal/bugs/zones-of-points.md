# R misread the moments of points in files

**How it showed.** A space-time model of a GeoPackage, GeoJSON or FlatGeobuf file had one log-likelihood in Berlin and another in London, and its new sites were hours off. A covariate of dates was a trend in R
and a factor in Python. Found by a tester of the clients.

**Cause.** sf honours only the zone `Z`. It drops any other offset, and takes a moment without one for the session's local time.

**Fix.** GDAL writes such columns out as text, and the client moves them to UTC.

**Tests.** `tests/bugs/clients/r_drops_the_zone_of_a_geopackage.py`, `tests/bugs/clients/one_input_means_two_things.py`.

**Found by a tester of the fix.** As text, dates could not be computed with, as in `months(date)`. They now keep their class, and are labels only where they are a term by themselves. Moments match their text in UTC.
A column that is both such a term and computed with failed without advice. It is refused, and the term must say `factor(day)` or `as.numeric(day)`.
Tests: `tests/bugs/clients/r_cannot_compute_with_a_files_dates.py`, `tests/bugs/clients/r_believes_stale_units_and_remarks.py`.

Cost: a file with moments is read twice. A covariate of dates from such a file is now a factor in R too.
