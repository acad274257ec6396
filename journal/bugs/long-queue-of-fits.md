# A long queue of fits makes the leader leave office

**How it showed.** With about 8,000 fits queued and no fault, the leader left office 4 times on quiet cores, and 22 on crowded ones. Seen in the independent testing of the core.

**Cause.** Admission looked at every fit to find whose turn was next, and each fit had a turn after every commit.

**Fix.** The turns are in a heap. Ties now go to the older fit.

**Test.** `a_long_queue_of_fits_is_gone_through_once`, in `record`.
