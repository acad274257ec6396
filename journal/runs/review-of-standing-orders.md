# Standing orders and fewer packets: an independent review

> Three faults were found and mended: a stall, a slowdown and a deadlock. No answer was wrong.

It covers [standing orders](../decisions/standing-orders.md), held mail, acknowledgements once a second, and the records in which the upper levels travel.

## What broke

| Fault | How it was found | Mended by |
|---|---|---|
| **A cut just after an acknowledgement went unnoticed.** That ended the link's silence, though later parcels were unanswered, and idle links are no longer pinged. The owner ignores a reader's questions while tiles are on their way to it, so the run would stand until the link closed, after two minutes | Reading, then two endpoints | An acknowledgement that leaves parcels over starts the silence again |
| **Orders could take all of a run's receive budget,** once other runs had shrunk its share. Shipped copies were then dropped, and pulled one at a time | Reading, then two engines | Orders count for at most half of the present budget |
| **A spare was taken for news.** This is older than standing orders, and needs half of a gang to be lost. An heir sent the spare of a tile that it had not finished. The fetcher pulled that tile, which held the last of its room, while the heir's earlier tiles waited for the fetcher's | Seed 286 of the simulator, with 15 losses among 16 nodes, on a graph with one more tile | Once spares are kept, the owner must confirm an offer. That costs a round trip on the critical path of such runs |

Each has a test that failed before. None was reproduced on real nodes. After the last change, seed 286 and the test of a run that outlasts its nodes passed. The other schedules were not run again.

## What held

These ran on local nodes, before the three changes, with 40,000 sites unless it says otherwise.

- `cities` and `sphere` had the same bits on 1, 3 and 7 nodes. So had `cities` with a gradient, and with a member killed at three different times.
- Six runs at once on five nodes with a receive budget of 8 MiB, of which one node was killed: all ended with the same bits, and none reported more than 6 MB of copies. The least budget for this job fell from 9.0 to 7.8 MB.
- A member that was paused for 8 s, at three different times, cost no more than that.
- Five nodes of 2bd36ceb were upgraded in turn, with 10,000 sites. Each mixture answered, and no node was lost.

With the first two changes, `test_links.py` by the multiscale method passed. So did the cases of a slow link, of one that drops full packets, of a cut in a gang of two, of a cut with no way round, and of a preparation that stands still.

## The other jobs

Eight local nodes of each program ran at the same time on four crowded cores, once. The figures are for one later point of `medium`: b7944148 first, and then this program.

| Job | Processor seconds | MB | Parcels | Median wait, s |
|---|---|---|---|---|
| 1,000 sites, 60 points | 0.159, 0.148 | 14.8, 14.8 | 378, 367 | 0.16, 0.15 |
| The tile Cholesky of 5,000 | 1.40, 1.38 | 223, 223 | 4,239, 4,013 | 0.79, 0.81 |
| That of 2,500, with a gradient | 1.47, 1.35 | 145, 146 | 2,916, 2,720 | 1.68, 1.52 |
| The multiscale method, 8,000 | 2.10, 1.91 | 102, 102 | 2,081, 1,395 | 1.5, 1.3 |
| 20,000, with a gradient | 6.63, 5.49 | 82, 76 | 3,278, 1,089 | 7.9, 7.2 |
| 20,000, with a map of 2,500 places | 11.2, 10.2 | 226, 222 | 3,522, 1,576 | 11.6, 12.8 |

No point of the first two stalled for a tick. The longer ones vary too much to show one.

The map's wait was the only doubtful figure. On four nodes, with the programs taking turns, it was 4.2 to 5.9 s against 2.6 to 3.4 at first, and later 2.2 to 2.7 against 2.0 to 3.7.
Its processor time was within 3% the first time, and lower the second. It has not been timed on quiet cores.

## Not tried

- A member whose run starts over 5 s late, other than in that one case. By reading, a waiting peer asks again every two seconds, so only its standing orders are lost.
- A real node that is short of memory while copies are shipped to it. Two engines now test that.
- The author's new tests were read, and not run without their changes. No old test was made weaker.

## Doubts

- Receipts now last a second, and a run neither repeats a question nor answers one while certain of them are awaited. So a lost message costs about 2 s, where it cost 0.5.
- Orders are not taken back when a share shrinks. What is shipped for them can wait in a node's inbox beyond that run's share, within the inbox's own bound.
- The detector of stuck runs needs a moment without receipts every two seconds. If acknowledgements take over twice their second, it stays silent. It cannot fire more often than before.
