# A map was refused for its log-likelihood

**How it showed.** Leave-one-out, draws and large maps failed as `inaccurate` if the data's units put the log-likelihood near zero. Suspected by the audit of 04f2766, and shown by the [checks of the numbers](checks-of-the-numbers.md).

**Cause.** A map waited for the check to pass, and that goes by 1e-8 of the log-likelihood. A map has no use for that number, and its own bounds do not depend on its size.

**Fix.** A map's last attempt, in all double, is saved if only that size is to blame. The answer then has no `loglik` and no `error_bound`.

**Test.** `tests/bugs/numbers/a_map_is_refused_for_a_loglik_near_zero.py`.

Cost: a saved map may lack those two fields, where it was refused before. The earlier attempts are still made, so on many sites such a map can still be slow, or `too_large`.
