# Faults and an upgrade on 24 machines, under the main job

> Power losses, a destroyed leader, slow disks, lossy links and an upgrade from 2bd36ceb lost no answer. The 31 that were compared agree with a quiet cluster's.

**The questions that need separate machines.** Does every saved answer stay when machines lose their power with unsynced writes, one is destroyed, a disk is slow and links lose packets?
Does an upgrade from 2bd36ceb go through while twelve analysts fit 800,000 sites each? Are the answers those of a quiet cluster? Local nodes share one disk and one page cache, so they cannot say.

**Nothing was lost, changed or refused in two runs.** Only the second, shorter one was held against a quiet cluster: I gave the first's machines back before I had its record of answers.

The machines had one core and 4 GiB, in eight zones. They began on 2bd36ceb, and were upgraded to a `quick` build of "Ask a lone node for what its products take at millions of sites".
The load was `bench/analysts.py --sites 800000 --seed 770231`, with every request about a fit recorded. The faults came in this order.

| | The first run, of 660 s | The second, of 260 s |
|---|---|---|
| An upgrade, one node at a time | 165 s; eight by SIGTERM and the rest by SIGINT | about 65 s; one by SIGTERM |
| A zone of three lost its power, with a voter | for 15 s | for 10 s |
| A machine was destroyed | the leader | one without a vote |
| Disks at 20 operations and 5 MiB a second | three for 80 s, with the leader and another voter | two for 45 s, with no voter |
| Three machines lost 5% of their packets, and were 20 ms late | for 90 s | for 45 s |
| All lost their power | once | once |
| Requests, and points | 2,817 and 106 | 1,363 and 31 |
| The longest request | 16 s | 12 s |
| The longest time in which no answer was saved | 44 s, after all lost their power; 38 s amid the upgrade | 56 and 51 s, likewise |

At the end each point was read again. All were saved, with their own parameters and the numbers that their clients had seen. No submission was lost or counted twice. No node of the first run that was left had logged an error; the second's logs were not read.

The second run's 31 answers were all within 1.1e-10 of those that 2bd36ceb gave for the same points on a quiet cluster of 499, and within a fiftieth of the two bounds. Thirteen of them had outlived the loss of a member, and one took a second attempt for memory.
A quiet cluster of 24 beside the first answered 159 points in the same time, with at most 17 s between two.

**Not tried:** a fault amid the upgrade, whole paths, the cluster's own optimizer, and maps. `bench/analysts.py` fails in its summary if every node has been restarted, since it then has none to measure idleness on.
