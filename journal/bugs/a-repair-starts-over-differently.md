# A repair that ran out of memory started over with another factor

**How it showed.** `tests/large_losses.py` on nodes of 1,200 MiB found 2 of 28 evaluations whose bits were not their twins'. Both were within their bounds.

**Cause.** The heir of a lost node has two shares, and may run out of memory. The evaluation then starts over on a new gang, with the same demand. But all else was taken from an ordinary retry for memory.
That has new probes. If memory ran out in a second pass it also has a smaller budget, and if it had many probes it drops its tuning. Either gives another factor.

**Fix.** `Verdict::after_repair` runs the repaired attempt itself again. Such a restart is still listed among the retries, but `Attempt::nth`, which seeds the probes, does not count it. The check's chance of
failing is not changed, since the run is the one that would have been made without the fault.

**Test.** `a_repair_that_had_no_memory_for_it_starts_over_and_gives_the_bits_of_its_twin` in `crates/likelihood/tests/deflation.rs`.

**The same cause, found in [review](../runs/review-of-stored-forms.md).** An attempt that lacked memory without being a repair was still followed by one with new probes. That happens on the smaller gang that a loss leaves,
or beside other work. So was a stuck one. Now `nth` counts only the retries that stem from the numbers, from damage, or from a change of budget. The test is
`an_attempt_that_lacked_memory_or_was_stuck_is_followed_by_one_with_its_bits`, in the same file.

**Left.** An attempt that has no memory for a second pass, or for more than the usual probes, does without them. Its answer is as right, and has other last digits.

Cost: if a second pass is too large for the survivors too, one more attempt finds that out.
