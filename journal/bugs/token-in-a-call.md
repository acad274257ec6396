# An R fit could hold the token

**How it showed.** `saveRDS` wrote the token of a fit that `do.call` or `Map` had made. Found by a tester of the clients.

**Cause.** A fit keeps its call, and those functions put the cluster itself into it.

**Fix.** Unless it is a plain name, the call's `cluster` is replaced by a look-up among the session's clusters, so `update` still finds it.

**Tests.** `tests/bugs/security/an_r_fit_holds_the_token.py`.

Cost: the printed call shows that look-up. Fits that were saved earlier in that way still hold their token, which should be revoked.
