# An objection was shown before it was saved

**How it showed.** First once, in a full run of the tests on the code of ed0e8cf2: `disks::a_refused_recovery_does_not_answer_at_its_next_start` failed. The recovered node had named the longer log, and both nodes were stopped at once.
It was started again without the other, and answered from its shorter log. 300 further runs did not show it. The independent testing of storage then showed it every time, with a stalled disk.
Review found that a survivor's refusal, and the commit that it rests on, were written as late.

**Cause.** `Context::step` put an objection into memory, where the status showed it at once. Another task wrote it afterwards, and the advice is to stop the nodes.

**Fix.** `Recovery::writes` says what the steps have left to write, and `Event::Saved` tells the recovery when that is synced. The status and the log give advice only from what is saved.
Until then the node says that its disk has yet to take note, and to keep both nodes running. A stop makes the writes too.

An objection still *blocks* at once, and a survivor still sends it at once. If that waited for the survivor's disk, a recovery beside a stalled or full one would go on without its results.
A recovery from a survivor whose refusal was not yet written may rank below the first, if its clock is behind. It then outbids that one, as any rival with a longer log does.

*Wrong guess:* that the advice should wait whenever the saved objections name another node. Among working objectors the longest log keeps changing, so the advice flickered, which the simulator found.
It waits only for an objector's first word of where its log ends.

**Cost.** The advice comes one sync later. A node whose disk takes no write at all cannot remember an objection, so it never gives that advice.

**Tests.** `lost-data/a_recovered_node_that_stops_forgets_the_longer_log_that_it_has_named`, `ledger/src/recovery/tests.rs`, and the simulator's `stop_at_the_advice`.
