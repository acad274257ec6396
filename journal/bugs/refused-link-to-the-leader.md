# A member whose calls the leader's firewall refused said "no quorum"

> A refusal was taken to mean that nothing listens there, so no voter was asked to relay.

**Found** by the independent testing of faults. With TCP resets on one link, the member refused its clients after 10 s, held up its runs, and could not join after a restart. Dropped packets did no harm.

**Cause.** Only silence made a member ask for a relay, and its check of the link counted a refused ping as a cure.

**Fix.** Any failure to call a node that a voter has just named as the leader asks for a relay (`calls_for_a_relay`), and only an answered ping ends that. A join searches as any heartbeat does.

**Tests.** `hangs/a_member_whose_calls_the_leader_rejects_says_there_is_no_quorum` and `hangs/a_node_whose_calls_the_leader_rejects_never_joins`.
