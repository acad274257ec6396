# Handing over many datasets took quadratic time

**How it showed.** `cholla leave` took 35 s with 3,000 datasets of 1 kB, and the other nodes received 432 MiB. With 11,900, SIGTERM ended as a loss. And disks that were wiped one at a time, each 10 s after the cluster was ready again, lost 1,400 of 3,000 datasets,
since so little had been copied back, and the same files on every node. Both were found by a tester of the core.

**Cause.** Each copy that a node confirmed had its assignments sent again, with all the fetches that it still owed.

**Fix.** The assignments show only the next 32: those with the fewest sure copies, and among those in an order that differs between members. A fetch that may never end takes no place and adds one, so lost files hold up no others, and a node with a full disk soon owns up to all that it lacks. A node gives up its turn at copying
before it tells the ledger, so those writes go together. The same 3,000 took 5 s and 8 MiB.

Copying still takes time, and a ready node may owe copies. The guide now says to wait for them before the next disk goes.

**Tests.** `tests/bugs/hangs/handing_over_many_datasets_is_quadratic.py`, and `a_member_is_told_of_few_fetches_*` in the ledger.

Cost: the leader sorts a member's fetches each time it sends them. A transfer begins again if 32 scarcer files overtake it. A node that can make none of thousands of copies takes some rounds of four failure timeouts to say so, and not one. Its assignments then grow as long as they were.
