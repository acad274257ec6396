# A map was refused for its log-likelihood

**How it showed.** Leave-one-out, draws and large maps failed as `inaccurate` if the data's units put the log-likelihood near zero. Suspected by the audit of 04f2766, and shown by the [checks of the numbers](checks-of-the-numbers.md).

**Cause.** A map waited for the check to pass, and that goes by 1e-8 of the log-likelihood. A map has no use for that number, and its own bounds do not depend on its size.

**Fix.** A map's last attempt, in all double, is saved if only that size is to blame. The answer then has no `loglik` and no `error_bound`.

**Test.** `tests/bugs/numbers/a_map_is_refused_for_a_loglik_near_zero.py`.

Cost: a saved map may lack those two fields, where it was refused before.

## On many sites

Independent testing of the journal's suspicions showed that 25,000 sites were still `too_large` on a node of 1 GiB, since only the whole factor in all double could do without the log-likelihood.

Now any attempt at a request with `map_only` may, and its retries aim at the tolerance of an ordinary log-likelihood, 0.02 a site. Without `map_only`, a prediction from more sites than double-double takes
tries for the log-likelihood as before. Where it would give way to another method, it makes one more attempt without that number. So it can lack a `loglik` that the whole factor would have given on a large cluster.

The test is `tests/bugs/memory/a_large_map_near_a_loglik_of_zero_is_too_large.py`.
