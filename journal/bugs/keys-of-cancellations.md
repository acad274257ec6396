# One idempotency key cancelled two fits

**How it showed.** Two `POST /v1/fits/ID/cancel` with one key and different ids both took effect, where docs/api.md promises a `conflict`. So did two for evaluations.
Found by the audit of 04f2766.

**Cause.** Cancelling twice is harmless, so these handlers never read the key.

**Fix.** They pass it to the ledger like any other order. A key that cancelled a fit or an evaluation is not taken for the one that created it.

**Test.** `tests/test_keys.py`.

Cost: none.
