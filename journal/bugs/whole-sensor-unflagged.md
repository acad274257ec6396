# A sensor that was off in all its rows was never flagged

**Found by.** The design's own [list of gaps](../decisions/screening.md), which an independent review took up.

**How it showed.** Under `network`, a sensor of 100 rows whose level was 25 standard deviations out got no flag.

**Cause.** Stretches had at most 64 rows, and the sensor's own level explains any of those. A fit with that sensor also inflates `effect_variance`, so that among `S` sensors it is never over `sqrt(S)` standard errors out.

**Fix.** All of a sensor's rows are a stretch too. Its spread is read off the median of the sensors with about as many rows. That may be below the model's, as far as it is beyond chance, and down to [a quarter](faults-hide-each-other.md).

**Tests.** `numbers/a_sensor_that_is_off_in_all_its_rows_is_never_flagged`.

Cost: one more pass of the small filters in each round.
