# The shell takes a longitude a turn away for a trend or a scale

**Found** by the independent testing of the clients.

**How it showed.** New sites at 345 for -15 had means off by 38 under a trend, and by 1,280 under a scale.

**Cause.** Only a grid was turned, and only for a covariate that is called `lon`.

**Fix.** `data/longitude.rs` turns every term that reads the longitude. The sites keep their own numbers. See [the design](../decisions/terms.md).

**Cost.** A map with a term in `lon` uploads that as a further column.

**Test.** `tests/bugs/clients/the_shell_takes_a_longitude_a_turn_away_for_a_trend_or_a_scale.py`.
