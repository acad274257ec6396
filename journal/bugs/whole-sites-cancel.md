# Whole sites that are left out were many standard errors off

> Under slopes or effects, the Gram matrix without a site magnified the error of its kriging. Such sites are now found, and held out.

**Found by** the independent testing of statistics, and that of the error bound (K33).

**How it showed.** With 60 stations for 60 days, means were up to 29 standard errors off under a slope, and 3 under the default effects, with no warning. With a tiny nugget the whole factor was off too, and so was the filter.

**Cause.** The Gram matrix without a site is the whole less `X_S'E`, and `E` comes from regressions that are good to about 1%. Where the site holds 99% of what is known of a knot, nothing right is left.
Under effects we made that worse: each vector lost its *mean* at the site, so a smooth vector became a rough one, with a large `X_S`. And the solutions were right only to first order in the factor's error.

**Fix** (`map/refit.rs`, `map/cancellation.rs`, `kalman/src/left_out.rs`).

- A vector loses its generalized least-squares multiple of the site's own level. That alone took the case under effects from 3.1 standard errors to under 0.05, with no hold-out.
- The solutions are corrected by the kriged residuals.
- Twelve probes carry the regressions' error through the refit, beside the check's bound on the Gram matrix and the rounding. A site that may be off by a tenth is [held out](../decisions/hold-outs.md). One that is not reached has no prediction, and a warning counts those.

It is an estimate. The bound by Cauchy and Schwarz is the probes' length times the root of the site's chi-square, which would hold out nearly every site of a long series.
We chose the estimate on 51 drawn designs with 14,264 sites. Six sites were over a tenth of a standard error off, and it held out 66. The others were within 0.03 standard errors and 1.1% of a variance.
The climbing search over small problems with every option, which had reached 527 standard errors, then reached 7, by rounding that the estimate did not count yet and by a Gram matrix that we had not made symmetric. With both mended, those problems are within 0.1.

**Cost.** An evaluation for each site that is held out: about half of the 60 in the case of slopes, which then takes about three times as long. A station's row in the map's tile has 13 more numbers, and one more for each vector.
A request can replace 40,000 rows at most, so a long panel under slopes may leave sites unscored.

**Tests.** `numbers/whole_sites_that_are_left_out_are_far_off_under_slopes`, `numbers/a_whole_site_that_is_left_out_is_three_errors_off_under_effects`, and the study `sites` in `test_calibration_of_options.py`.
