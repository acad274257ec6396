# One half-broken node or link stops the work

**How it showed.** Found by independent testing of the core under faults, and of the journal's suspicions: closed ports, stalled logs, a cut link in a gang of two, and a loss amid an upgrade.
`hangs/an_outage_is_taken_for_faulty_memory` also failed now and then.

**Cause.** Whatever a task could not read counted as damaged, even on a node that had only left the gang. Health went by heartbeats alone, logging blocked, and only tiles took the transport's detours.

**Fix.** Unreadable and damaged are two outcomes. The leader calls its members, and makes way if it cannot be called. The log has a thread of its own, and drops entries when 4,096 wait. Fetches take detours.

**Test.** That case is unchanged. The scripts for the others are not yet in `tests/bugs`.
