# Differences that are sent at once, or cancelled, stay noisy

> Neighbours were fixed before a point had its `seq`. They are now chosen when its answer is saved.

Found by the independent testing of the clients and of faults, at 5f7bdd7f. From a pool, 17 of 24 steps lacked `smoothed_from`, and L-BFGS-B reported success 0.19 below the peak. With the first step of a batch cancelled, the other slopes were 12 to 16% off.

**Cause.** A point chose among those that its node had seen when the request began, and saved that choice with the request. Requests under way did not see each other, and a source that failed was not replaced. The review also noted that a node's cache kept points by `seq` across a recovery.

**Fix.** See [the design](../decisions/neighbours.md). A step in two parameters now counts as a difference at any length within reach, since in a pool one step may arrive before its centre. The cache is dropped when the node gets another identity. Nothing fetches the list of members any more.

**Cost.** A point that raced takes one more write to the ledger, and counts one more attempt. A simplex in two free parameters pays for a gradient once it is within 3e-4.

**Tests.** `clients/differences_that_threads_or_workers_send_at_once_are_not_smoothed`, `numbers/cancelling_one_difference_leaves_the_others_unsmoothed`, and `central_differences_are_tied_together_in_any_order`. No test has the cache across a recovery.
