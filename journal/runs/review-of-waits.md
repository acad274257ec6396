# A review of the shorter waits

> The changes for [lost racks](../decisions/lost-racks.md) were read whole and tried on local nodes. No sound node was taken for lost, and every answer kept its bits. Reading found two rare stalls, which are mended.

## Mended

- **Room could be kept for a gang that never formed.** Say a long run keeps a wide evaluation off one node, and a node with more threads has room only for the full width. That node headed the list, so no narrower width fitted.
  Room is now kept for narrower widths too, so short work would have been kept out as well, until the long run ended. Such a node is now left out of the list.
- **A lot of pages was measured packed, and sent unpacked.** Very repetitive answers could have made a message longer than the transport allows, at every try, so that a wiped voter never returned. A lot now goes in messages of 16 MiB.
  Only the cutting has a test.
- The test of short points that pass a wide one gave its long run the number 0, whose memory admission does not count. It now has the number 1, and the same limit.

## Tried

All of this ran on seven cores of a machine whose load was 60 to 90, before those mends.

| Trial | Result |
|---|---|
| 26 nodes, two analysts on 200,000 sites. One to nine nodes were paused for 2 to 15 s, with or without the leader, or killed | only those nodes lost work or were evicted. Each analyst's answers all had one checksum |
| Their return, in 17 timed pauses | all were members again after about 3 s, or 5 at most. With a30d9597 it was about 3 |
| The checker on 12 nodes in three zones, seed 83: `pause`, `stutter`, `isolate_zone`, `cut_leader`, `slow_voter`, `split`, `wipe`, `destroy_zone`, `no_witness` | 24 of 24 promises |
| `scripts/test-upgrade` from a30d9597 and from 2bd36ceb | 24 of 24, twice |
| The black-box tests of sharing, admission, silence, links, zones, lost nodes, many losses, leaving, backups, and losses between points | 53 passed |

Twice the paused nodes never returned. The shell that started the cluster had ended during the pause, and they had died of `SIGHUP`. a30d9597 does the same.

No stored type changed. The leader alone decides on gangs and heirs, and logs its decisions, so replay is as before. No fault test and no test's limit was changed.

## Left open

These come from reading, and were not run.

- **Patience is bounded by the longest of the other fits' points.** So beside a second fit with long points, short ones still pass a wide one for 1.5 times its usual length. That is [now mended](../bugs/nodes-for-the-wrong-fit.md).
- **Relays serve perhaps 40 to 60 members a second.** The leader answers the first copy of an overdue heartbeat at once, but holds the others for a second, and each keeps one of a voter's 32 turns.
  The ordinary search is not limited. So this matters only if over about 130 members, and under a third of all, lose their links to the leader and to another voter at once. Some might then be evicted, and would join again.
- Nothing above 26 nodes was tried, so neither the pacing from 250 members nor the leader's staying out of gangs from 160.
