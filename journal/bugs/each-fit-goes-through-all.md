# Each new fit went through all the others

**Found** by `test_access.py`, which failed now and then on a busy machine: up to 1,300 of its 106,000 requests were told that there was no quorum.

**Cause.** To see whether the record had room, the leader added up all fits for each new fit or dataset, on a thread that serves requests. The first 10,000 fits took 4 processor seconds, and the tenth 10,000 took 33.

*Wrong guesses:* the read of the ledger that each keyed POST had gained, and pages of keys that expire. On those guesses the test's set-up was loosened, which hid the bug. A profile showed the cause at once.

**Fix.** The sum is part of the measure of the record that a voter makes in the background. A request adds only the fits that are newer than that. Each 10,000 fits now take 3 to 4 s, and `test_access.py` is again as it was at 555d46dc.

**Test.** `hangs/each_new_fit_goes_through_all_the_others`.

**Cost.** In a full record, a cancelled fit frees its room at the next measure, within five seconds, as a deleted one does.
