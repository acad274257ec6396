# A living member was evicted just after the voters had changed

**How it showed.** A member could reach only a voter that had just been promoted. It was evicted, which counts as a loss for its evaluations. Found by [repeated runs of the tests](../decisions/test-run.md).

**Cause.** A member learns of new voters from the answer to its heartbeat, and calls only those that it knows. The leader called at a member only after evicting it.

**Fix.** The leader also calls at members whose heartbeat is half a beat overdue (`leader/mod.rs`). Every call carries the voters.

**Test.** `a_member_that_reaches_only_a_voter_that_it_does_not_know_yet_stays`.

Cost: up to 16 more calls a second from the leader, while members are late.
