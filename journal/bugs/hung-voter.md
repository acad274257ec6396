# A voter whose disk hung kept its seat, and a leader its office

**How it showed.** A voter's disk hung beside a sound spare node. It was never replaced, so one more loss stopped the cluster. If it was the leader, it went on leading, and no node could read
results that had been moved to pages. Found by a tester of the core.

**Cause.** A node said that it could vote as long as the ledger's file was open. Nothing timed the calls on that file. The followers commit without the leader's disk, but pages are read only there.

**Fix.** One call that has not returned for 15 s means that the disk hangs (`seat/pulse.rs`). The node then says that it is sick and cannot vote, and is replaced like a voter whose disk is full. A leader hands the lead
to another voter, if the sound ones are a majority.

Closing the file was the other option. But a stall of storage that all voters share would then have sent them all through the gate. As it is, nothing changes when every disk hangs, and all goes on when they answer.
A busy machine does not count either: the time is that of one call, not of a queue, and is counted in ticks that a starved process does not get.

**Tests.** `hangs/a_voter_whose_disk_hangs_is_never_replaced.py`, `hangs/a_leaders_hung_disk_hides_older_results.py` and `a_disk_that_is_idle_or_slow_does_not_hang`.

Cost: a disk that takes over 15 s for one sync costs an election or a change of voters. Older results are still `unavailable` for the first 17 s or so of a leader's hang.
