# An operator's key gave an analyst a token, and a dismissal had no key

**How it showed.** One name had an operator's token and an analyst's. The analyst repeated the operator's `POST /v1/tokens`, with its idempotency key, and got the
operator's token that it had issued. And one key dismissed two nodes, while a repeat got `not_found` once its node had gone. Found by [an attack on the fixes](../runs/attack-on-access.md).

**Cause.** The ledger answers a repeat by owner and key, before it looks at the role. A dismissal did not pass through the ledger at all.

**Fix.** The handler checks the role first. A dismissal's key is recorded before the node is asked, so that two requests which overlap cannot both have an effect.
The node's agreement is recorded apart, so a node that never answered is not said to be leaving.

**Tests.** Two in `tests/test_keys.py`, and `tests/bugs/security/one_key_dismisses_two_nodes_at_once.py`.

Cost: format (one more kind of order in the log).
