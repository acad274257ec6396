# R misread the moments of points in files

**How it showed.** A space-time model of a GeoPackage, GeoJSON or FlatGeobuf file had one log-likelihood in Berlin and another in London, and its new sites were hours off. A covariate of dates was a trend in R
and a factor in Python. Found by a tester of the clients.

**Cause.** sf honours only the zone `Z`. It drops any other offset, and takes a moment without one for the session's local time.

**Fix.** GDAL writes such columns out as text, and the client moves them to UTC. From there on they are read as the dates of a CSV file are.

**Tests.** `tests/bugs/clients/r_drops_the_zone_of_a_geopackage.py`, `tests/bugs/clients/one_input_means_two_things.py`.

Cost: a file with moments is read twice, and `cholla_read()` returns its dates as text. A covariate of dates from such a file is now a factor in R too.
