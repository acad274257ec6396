# A review of nuggets by kind, slopes and the effects of many stations

It was made by someone who had written none of that, with dense algebra that shares no code with `tests/`.

## Found

| | |
|---|---|
| In double-double, rows were left unmerged, so effects that had joined their stations' noise needed indicators again. Over 1,000 were then refused as `invalid_input`, which ends a fit, and for fewer no memory was reserved. | Such rows now stay merged. |
| A start with every parameter skipped the survey, for no gain that could be measured. In three tries it did not end on a lower peak, but nothing prevented that. | [Removed](../decisions/fusion.md#a-start-in-place-of-the-survey). |
| A fit with slopes that was `too_large` advised `effects`, which it lacked. | It names `knots`. |
| The stored form's test had been widened from 5% to 20% for every parameter of a model with slopes. | That was justified: the two gaps of over 5%, in a slope's variance and in a range, are at most 1.1 times the deviation that the answers report. The limit is now two deviations, 11 to 16%. |
| A fit of `network` reserved 120 MiB more for its start, for indicators that it never has. Small nodes refused it. | It reserves what it did. |
| Modules of `covariance` and of `problem` imported each other. | The methods of a model and of a problem lie above what they use. |

## Held

- Joined effects at 560 to 1,020 stations, with lone rows, twin sites, no nugget, replicates, kinds, slopes and REML: the likelihood, the gradient, maps, leaving out rows and sites, and screening. Kinds, slopes and a scale together, also in time.
- On three nodes and the stored form, against a banded factor: 82,000 rows with slopes, kinds and times, and 137,000 with 82,000 joined effects. Both were within 4e-12. The information on the slope's variance was within 2.7% in eight cases.
- Slopes with variances from 1e-60 to 1e20, against 70 digits: within the bound, or refused. A fit and its test do not depend on a column's unit from 1e-9 to 1e19.
- Fits with `--nugget-by` that 49cfcac6 saved give the same likelihoods, maps and folds, also on rows that lack levels.
- Too many knots at 800,000 rows are refused in under 5 core-seconds. With 750 and 961 knots a node kept to its forecast.

## Open

- A fit whose knots do not fit in memory is refused only after its survey: 90 core-seconds at 961 knots and 20,000 rows.
- Any other fit that names its effects reserves those 120 MiB too, however few its levels are, since they are not yet counted.
- With a column of about 1e22, the least variance of Lemma 30 is no longer negligible. A test of `slope_variance=0` is then refused, and a fit that should end there says that it has not converged.

Not tried: lost nodes under these models, slopes on the sphere beyond the existing tests, and the next hour's solve at 800,000 sites.
