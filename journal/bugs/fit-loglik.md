# A fit's own log-likelihood broke the promised 1e-8

**How it showed.** It was off by 3e-6 of itself near zero, and by 3e-7 on data with an offset. With values of 1e55 it was 0.0 for -38,086, and
with 1e90 the result could not be read. Found by the audit of 04f2766.

**Cause.** The search evaluates any multiple of a matrix, and rescales the result. That keeps the absolute error, or magnifies it. Nothing evaluated the estimate itself,
and nothing checked that its variance was in range.

**Fix.**

- Where the rescaled bound is above 1e-8, the driver evaluates the estimate, and likewise that under a test's hypothesis. If that is refused, the number is left out, with a warning.
  A fit that was cancelled or has failed likewise shows its best point's log-likelihood only if the bound allows. While a fit runs, it shows an evaluation's own point where the rescaled one cannot be vouched for.
- A point whose rescaled value is too blurred to steer by is evaluated again at its best scale. If that scale is out of range the point counts as refused, and an estimate
  out of range fails the fit.

**Test.** In `tests/bugs/numbers`: `a_fits_loglik_is_not_that_of_its_parameters.py`, `a_fits_loglik_near_zero_breaks_the_promise.py` and `fit_with_huge_values_is_wrong_or_unreadable.py`.
Also the two `test_a_loglik_` tests and `test_a_running_fit_shows_only_logliks_that_keep_the_promise` in `tests/test_fit.py`, and `a_start_at_quite_another_scale_is_evaluated_again_at_the_best` in the optimizer's tests.

Cost: one more evaluation, without a gradient, for a fit whose log-likelihood is near zero. On 100,000 sites that was not needed at -0.07 a site, and at -0.01 it doubled the fit's work.
Very near zero it can take as long as any evaluation there. A finished fit's `loglik` and `aic`, and a test's `loglik`, may now be absent.
