# An upgrade priced unfinished work by its rows

**How it showed.** Eight evaluations of 120,000 rows at 2,400 stations were accepted by 4f559c5. After an upgrade all failed for good as `too_large`, or under a quota as `over_quota`,
though the same request was then saved. The evaluation of a search could fail as `inaccurate`. Found by a tester of operations.

**Cause.** A client's and a search's submissions were priced in two steps, and each caller made the second itself: count the stations before any refusal, and mark a search's attempt.
An attempt that is made again after an upgrade had only the first.

**Fix.** The second step is one function, `records::for_its_fit`, and all three callers use it. After an upgrade the quota is the one under which the evaluation was accepted.

**Test.** `tests/bugs/hangs/an_upgrade_fails_accepted_work_on_stations.py`.

Cost: after an upgrade, one or two reads of the ledger for each member of a run, and one more attempt where the stations are counted.
