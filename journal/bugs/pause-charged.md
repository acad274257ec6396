# A pause was charged to the quota of seconds

**How it showed.** With a quota of 8 s, one node of eight was paused for 2.8 s, and an evaluation of 1.6 s failed for good as `over_quota`. Found by a tester of the runtime.

**Cause.** Tasks, preparations and searches were timed by the clock. Any member stops a run at twice its even part of the quota, so the wider the gang, the shorter the pause that was fatal.

**Fix.** A run's tasks are charged their thread's processor time. A preparation or a search may have several threads, so it is counted in laps of a quarter of a second, each charged the least of that,
the clock and the process's processor time. Work that runs away uses the processor, and is stopped as before. Reports and the sharing of workers still go by the clock.

**A second fix.** A node that is slow and also busy uses the processor all the time, so a search there was still charged by the clock. Now each thread that the work starts puts its own clock on a `Meter`, and only those count.
In `hangs/a_search_is_charged_for_the_work_of_others.py`, a search of 3.4 s under a quota of 4 then started after 10.1 s beside other work. Counting at checkpoints would need no unsafe call, but a search's threads pass none.

**Tests.** `tests/bugs/hangs/a_pause_is_charged_to_the_seconds_quota.py`. The unit test in `allotment.rs` stops an endless scan; its scans now compute where they slept.

Cost: two more system calls for each batch of tasks. On a slow node, work that runs away lasts longer by the clock.
