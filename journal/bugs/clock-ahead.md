# A clock that was once ahead stopped the ledger's time

**How it showed.** The leader's clock was an hour ahead during one write. For the next hour every report said that its evaluation had taken 0 s. Found by a tester of the core.

**Cause.** Each command carried the leader's time of day, and the record's time is the greatest so far.

**Fix.** A leader reads the time of day once, when it takes office. It begins there or at the record's time, whichever is later, and counts on by its steady clock (`Office::stamp`). Admission goes by the same clock.
But for a fit's `created`, only differences of these times are shown or used. The record's rule is unchanged, so old logs replay as before.

An evaluation that was under way when a leader with a clock further ahead took office still reported too long a time, by that much. So a node that has had a leader since it started now goes on from
the record's time alone, to which it adds what its steady clock has counted since. At first it counted from the last command that it had applied. A tester of the fix paused the quorum with a command under way,
and the pause was missing from one report and added to a later one. So the count is now only ever set forward (`Record::set_clock`).

A node that led straight after its start had only the time of day to say how long the cluster was down, and a clock that was ahead looked like a longer outage. So each voter now notes in its folder
how the record's time stands to its machine's steady clock and to its time of day (`ledger/src/clock.rs`). Within one boot it goes on by the first. After a reboot it goes by the second, so a clock that is always ahead does no harm.
If no evaluation is unfinished it takes the time of day as before, which keeps `created` true.

**What cannot be told.** Every voter that may lead reboots, and its clock is set an hour forward meanwhile. Its disk and its clocks are then those of a machine that was off for an hour longer.

**Tests.** `hangs/a_restart_with_a_clock_ahead_lengthens_a_reported_time.py`, `hangs/a_clock_that_was_ahead_stops_the_ledgers_time.py`, `hangs/a_new_leaders_clock_lengthens_a_reported_time.py` and `hangs/a_pause_of_the_quorum_is_missing_from_a_reported_time.py`.

Cost: at a change of leader, the record's time falls behind by as long as the quickest command took to reach the new one.
