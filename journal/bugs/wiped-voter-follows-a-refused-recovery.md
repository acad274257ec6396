# A wiped voter followed a refused recovery

**How it showed.** A lead from independent testing of recoveries. A working cluster refused a later recovery, whose node kept running. One voter then lost its disk.
In 1503f7b6 it stayed out for good. With the [return from refused recoveries](rival-recoveries.md) it changed sides about 40 times in half a minute.
If all the voters had been stopped, the cluster stayed down in both. No result was lost or denied.

**Cause.** An empty node takes the greatest lineage that it hears of, and has no log with which to refuse it. Only a node with a leader could call it back, and two restarted voters of three elect none without the third.

**Fix.** Greetings already name the recovery that their sender refuses. If the sender's history has been used, and its objection can stop that recovery, others now heed it:

- No node joins that recovery while it has had no leader. This lapses after the failure timeout, so that moving the objector's folder away still lets the recovery go on.
- A node that has joined it turns back, if it started without a log and has none. It is then as if it had heard the two in the other order, and must pass the gate as any empty disk.

A node that started with a log, and gave it up for the recovery, still turns back only to a living leader. Otherwise it could help to revive the old history beside a recovery that has worked since it last heard. [A later fix](lagging-voter-follows-a-refused-recovery.md) made one exception.

**Test.** `lost-data/a_wiped_voter_follows_a_refused_recovery`.

Cost: after an objector's folder is moved away, work may begin one failure timeout later. Nothing that is stored or sent has changed.
