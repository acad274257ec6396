# A run that stands still while it prepares or saves holds up its gang

**How it showed.** The independent review of half-broken nodes asked for this, and the first fixes only bounded the known waits one by one. With one preparing thread stopped, an evaluation stayed `running` for good, while every heartbeat arrived.

**Cause.** Only the executor looked for a lack of progress, and only short reads and writes of datasets were timed.

**Fix.** Outside the executor a run waits for other nodes only with timeouts, so it can hang only in a thread. Every such thread is now a job whose processor time is read each second (`node/src/watchdog.rs`).
One that has not run at all for 25 s hangs, unless a job that was under way when it stopped still runs: it may be waiting for what that one makes.
The node is sick until the thread moves again, so the leader takes it out of its gangs. A run that cannot do without it starts again, and the third time is refused with the node's address.

| Sign of life | Verdict |
|---|---|
| A deadline from the forecast | A crowded machine would be taken for a broken one |
| Checkpoints in the code | A wait for the network, or a long sync, passes none |
| The kernel's state of each thread | Only on Linux, and only for disks |
| **Processor time** | Chosen. A starved or polling thread still uses some |

Our first version watched only a run's own threads. On one node the third attempt then waited for ever, for a turn that the hung threads held. So a hung job now counts for every run that waits to prepare.

It does not see a thread that spins, which the quota of `seconds` stops. The executor's workers are [watched too](stuck-runs-not-found.md) by now.

**Test.** `hangs/a_preparation_that_stands_still_holds_up_its_gang`, and the unit test of `watchdog.rs`.

Cost: each piece of a run's slow work starts a thread.

## A false alarm beside a silent member

`hangs/a_paused_member_blames_memory_for_its_own_pause` failed once: the answer was right, but its attempt had been repeated as stuck. The logs were not kept, and 112 more runs did not show it.

A debugger then caught the cause on a build whose makers of records start late. One of the executor's workers was making a record, and held its lock while it asked the paused member for another.
A job that a third member had asked for the same record waited for that lock. A worker is no job, so after 25 s the job counted as hung. That the failed run met this very lock is inferred: its repeat began as soon as the quorum was back, so the member that was never paused must have raised the alarm.

| Cure | Verdict |
|---|---|
| Waiters for a lock poll | They would count as running, and hide a holder that really hangs |
| A worker counts as a job while it holds such a lock | Built. But a worker often waits for the very member that waits for the hung job, so it would hide that |
| Count no time without a leader | Built. A node learns that only after the failure timeout, which may be longer than 25 s |
| **Count no time while a member that is asked for a record is silent** | Chosen. A member that waits for a hung job still answers "not yet" |

A worker that waits for a living member, which in turn waits for a silent one, could still raise the alarm, until members [passed that on](stuck-runs-not-found.md).
A fetch of a part that begins in an outage and fails just after it is now tried again too, since it ended in the same repeat.
