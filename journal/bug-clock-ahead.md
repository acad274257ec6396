# A clock that was once ahead stopped the ledger's time

**How it showed.** The leader's clock was an hour ahead during one write. For the next hour every report said that its evaluation had taken 0 s. Found by a tester of the core.

**Cause.** Each command carried the leader's time of day, and the record's time is the greatest so far.

**Fix.** A leader reads the time of day once, when it takes office. It begins there or at the record's time, whichever is later, and counts on by its steady clock (`Office::stamp`). Admission goes by the same clock.
Only differences of these times are ever shown or used. The record's rule is unchanged, so old logs replay as before.

**What is left.** An evaluation that is under way when a leader with a clock further ahead takes office reports too long a time, by that much.

**Test.** `hangs/a_clock_that_was_ahead_stops_the_ledgers_time.py`.

Cost: none.
