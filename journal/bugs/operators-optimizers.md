# An operator's fits waited under the quota of optimizers

**How it showed.** With a default of one optimizer an operator's fits ran one by one, and with none they never began, though no other quota holds for an operator. Found by a developer of the quotas.

**Cause.** The choice of the next fit to drive went by its owner's name alone.

**Fix.** For a fit that an operator opens, the quota is at least the usual 256. Without any bound, a script with thousands of fits would start them all at once. The order that opens the fit carries that number, so an older log is replayed
to the same drivers. Otherwise a result that its driver had saved could be refused in the replay.

A tester of operations found that a fit which waits under this quota said that it waited for a starting point. It now names the quota.

**Tests.** `test_an_operators_fit_does_not_wait_*` and the one after it in `tests/test_sharing.py`, and `a_low_quota_of_optimizers_*` in the ledger.

Cost: two new fields, and so format 12. Folders of format 11 are among the old ones that are tested.
