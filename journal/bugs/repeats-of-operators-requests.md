# Two of an operator's requests went wrong when they were repeated

**How it showed.** A `cholla quota reset` failed over to a second node. Its first try arrived late, and undid a later `quota set`. And after a restore with another secret, a token request that was repeated under its key
was answered with a token that did not work. Both were found by a tester of operations.

**Cause.** The route for a reset ignored the key. A token is derived from the cluster's secret and the key, while the ledger answers a repeat with the first token's record.

**Fix.** The reset passes its key on. A repeat whose token has another hash is a `conflict`.

**Tests.** `tests/bugs/lost-data/a_late_quota_reset_undoes_a_later_change.py` and `tests/bugs/security/a_repeated_token_request_gives_a_dead_token.py`.

Cost: a script with fixed keys needs new ones for its tokens after such a restore.
