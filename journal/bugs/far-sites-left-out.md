# A site that is far from all others in its values or a covariate is left out badly

**Found by.** A developer's check of leaving out whole sites against dense algebra, since those predictions have no bound.

**How it shows.** The panels had about 400 rows. These are the largest errors of a mean, in standard errors.

| | `network` | `spacetime`, whole factor | `spacetime`, multiscale |
|---|---|---|---|
| plain; smooth, with a nugget of 1e-7 of the variance; long ranges | 2e-13 | 6e-8 | 0.006 |
| one site's values are 1e6 too high | 4e-10 | 0.02 | 0.5 |
| one site's covariate is 1e4 times the others' | 3e-8 | 9e-8 | 1e-5 |
| 1e5 times | `inf` | `inf` | `inf` |

**Causes.** The site is taken out of solutions that have all the data, so a few millionths of its own values stay in its predictions. And the other sites count as not determining a coefficient if they have under 1e-9 of its information.

**Fix.** A site with `inf`, or with a value over 10,000 standard errors out, is [dropped and predicted as new sites](../decisions/hold-outs.md).
One wild value moves the mean, and so can make every site such a one. The worst come first, and a warning says if some were not reached.

The other sites still have no bound. A hold-out has one, but would cost an evaluation for every site, which is what `validate --group` offers.

**Tests.** `test_effects.py::test_a_site_that_is_far_from_the_others_is_left_out_as_well`, and `test_hold_outs.py`.
