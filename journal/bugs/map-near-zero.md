# A map was refused for its log-likelihood

**How it showed.** Leave-one-out, draws and large maps failed as `inaccurate` if the data's units put the log-likelihood near zero. Suspected by the audit of 04f2766, and shown by the [checks of the numbers](../runs/checks-of-the-numbers.md).

**Cause.** A map waited for the check to pass, and that goes by 1e-8 of the log-likelihood. A map has no use for that number, and its own bounds do not depend on its size.

**Fix.** A map's last attempt, in all double, is saved if only that size is to blame. The answer then has no `loglik` and no `error_bound`.

**Test.** `tests/bugs/numbers/a_map_is_refused_for_a_loglik_near_zero.py`.

Cost: a saved map may lack those two fields, where it was refused before.

## On many sites

Independent testing of the journal's suspicions showed that 25,000 sites were still `too_large` on a node of 1 GiB, since only the whole factor in all double could do without the log-likelihood.

Now any attempt at a request with `map_only` may, and its retries aim at the tolerance of an ordinary log-likelihood, 0.02 a site. Without `map_only`, a prediction from more sites than double-double takes
tries for the log-likelihood as before. Where it would give way to another method, it makes one more attempt without that number. So it can lack a `loglik` that the whole factor would have given on a large cluster.

The test is `tests/bugs/memory/a_large_map_near_a_loglik_of_zero_is_too_large.py`.

## Smooth maps, and validations

Independent testing of the numerics then found two more. A smooth map was refused, since its quadratic form was measured again only if the log-likelihood could then pass.
And 2,200 stations could not be validated: no client said `map_only` for that, and a short panel was taken to have double-double to fall back on.

Each place had its own idea of the error that is allowed. Now `Checked::allowed` is the only one, for passing, measuring again, retries and fallbacks. With `map_only` it is that of a log-likelihood of at least 1 a site.
The 0.02 of before was fifty times stricter than ordinary units are, so units could still decide between an answer and a refusal. A log-likelihood is shown only if its own bound is within 1e-8, as ever, and a prediction's bounds are its own.
The first budget of such a request is that of at least 0.1 a site. All three clients say `map_only` for every prediction and validation.

The tests are `a_smooth_map_near_a_loglik_of_zero_is_refused` and `a_short_panel_near_a_loglik_of_zero_cannot_be_validated`, in `tests/bugs/numbers`.
