# A site that is far from all others in its values or a covariate is left out badly (open)

**Found by.** A developer's check of leaving out whole sites against dense algebra, since those predictions have no bound.

**How it shows.** The panels had about 400 rows. These are the largest errors of a mean, in standard errors.

| | `network` | `spacetime`, whole factor | `spacetime`, multiscale |
|---|---|---|---|
| plain; smooth, with a nugget of 1e-7 of the variance; long ranges | 2e-13 | 6e-8 | 0.006 |
| one site's values are 1e6 too high | 4e-10 | 0.02 | 0.5 |
| one site's covariate is 1e4 times the others' | 3e-8 | 9e-8 | 1e-5 |
| 1e5 times | `inf` | `inf` | `inf` |

**Causes.** The site is taken out of solutions that have all the data, so a few millionths of its own values stay in its predictions. And the other sites count as not determining a coefficient if they have under 1e-9 of its information.

**Done.** A warning says if a value is over 10,000 standard errors out. Rows with `inf` were already counted as `unscored`.
A cure, and a bound, would take a solve for each site after the check. That was not built. `validate --group` has bounds.

**Tests.** In `test_effects.py`, `test_a_site_that_may_leak_into_its_own_predictions_is_announced`. The next is expected to fail.
