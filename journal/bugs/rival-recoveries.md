# A worker of a lost recovery took the last log away

**How it showed.** Found by independent testing of recoveries. A cluster was recovered, lost its new voters, and was recovered from a second survivor. A worker that remembered the first recovery made that node set its log aside. The cluster stayed down, and `cholla recover` found no log.

**Cause.** Lineages were ordered by their number of recoveries, then by what they had kept, and then by chance. So a dead one could outrank the operator's last command, and any node's word for it was enough.
A survivor that was merely started beside that worker lost its log in the same way. Later testing showed that a refused recovery also took a living cluster's workers for good.

**Fix.**

- The recovery that was made last wins. A longer log is guarded as it is against any recovery: its node objects. A lineage now knows its ancestors' draws, so that a rival's log objects too.
- A recovery is always later than any that its folder has heard of, so a wrong clock costs one more `cholla recover`.
- That command takes back a log that was set aside, if the folder has no other.
- If two survivors were both recovered and neither has worked, the longer still takes over by itself.
- A worker does not leave a living leader for a rival, or for a recovery that has had no leader. Any node of the latter turns back on meeting one that works on, unless its log has more (`hangs/a_shorter_recovery_that_was_made_later_never_joins`).

| Option | Verdict |
|---|---|
| Give way only to a node that has a log | A recovery that was made and never started would later serve beside an empty node, and deny the results of the real one while that is down. Only the order of the two commands tells this from the bug |
| Let the recovered node outbid whatever it hears of | The same, and it does nothing about a worker that returns late |
| **Order by the time of the command** | Chosen. Clocks now decide between two recoveries that know nothing of each other, while every log of one of them is down |

A wrong clock was tried later: a lost recovery that was made an hour ahead outranks the next. That one then waits, and works once it is repeated (`lost-data/a_recovery_that_a_wrong_clock_outranks_can_be_repeated`).
No rule can spare the repetition. The disks are the same as if the clocks were right and the other recovery really had been made last, and then it must win.

**Tests.** `lost-data/a_worker_of_a_lost_recovery_takes_the_last_log_away`, `hangs/a_late_survivors_advice_takes_the_workers_from_a_recovered_cluster`, the ledger's `tests/cluster/rivals.rs`, and `directory/tests.rs`. That tries five recoveries in a row from every log of every earlier history, and demands that just the logs with a missing result object.

Cost: two fields in the lineage and a value in the file, in format 20. An earlier release can neither join such a recovery nor object to it. So work does not begin while such a node is up, and the refusal says to upgrade it.
That was tried by hand beside 555d46dc, which used to set its log aside and then wait without a reason.
