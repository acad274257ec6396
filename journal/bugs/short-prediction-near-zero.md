# A short prediction was refused for its log-likelihood

**How it showed.** A prediction at a few sites, without draws, failed as `inaccurate` if the data's units put the log-likelihood at zero. Found in a [second reading](../runs/second-reading.md).

**Cause.** Only a map could do without its log-likelihood. A few sites are predicted by sweeps with the whole factor instead.

**Fix.** The last attempt of any prediction is saved if only that size is to blame, without `loglik` and `error_bound`. Double-double is still tried first where it can be, since it may vouch for the number.

**Test.** `tests/bugs/numbers/a_short_prediction_is_refused_for_a_loglik_near_zero.py`.

Cost: a saved prediction may lack those two fields. The earlier attempts are still made, so it can be slow.
