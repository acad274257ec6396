# A clock that was once ahead stopped the ledger's time

**How it showed.** The leader's clock was an hour ahead during one write. For the next hour every report said that its evaluation had taken 0 s. Found by a tester of the core.

**Cause.** Each command carried the leader's time of day, and the record's time is the greatest so far.

**Fix.** A leader reads the time of day once, when it takes office. It begins there or at the record's time, whichever is later, and counts on by its steady clock (`Office::stamp`). Admission goes by the same clock.
Only differences of these times are ever shown or used. The record's rule is unchanged, so old logs replay as before.

An evaluation that was under way when a leader with a clock further ahead took office still reported too long a time, by that much. So a node that has had a leader since it started now goes on from
the record's time alone, to which it adds what its steady clock has counted since the last command. A tester of that fix found that a command which was committed late set this count back,
and it no longer does (`hangs/a_pause_of_the_quorum_is_missing_from_a_reported_time.py`).

**What is left.** A node that leads straight after its start has only the time of day to say how long the cluster was down. If that is ahead, it looks like a longer outage
(`hangs/a_restart_with_a_clock_ahead_lengthens_a_reported_time.py`, expected to fail). Never reading it would make every time too short that spans a restart, with sound clocks too.

**Tests.** `hangs/a_clock_that_was_ahead_stops_the_ledgers_time.py` and `hangs/a_new_leaders_clock_lengthens_a_reported_time.py`.

Cost: at a change of leader, the record's time falls behind by as long as the last command took to reach the new one.
