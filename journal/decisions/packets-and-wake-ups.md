# Packets, wake-ups and the gap between two points

> Fewer acknowledgements, other scheduling and loans of level 1 gained nothing on 42 machines; where a point's waits lie; a quicker submission.

**Problem.** On one-core machines a sixth of a core goes to sending, and a fifth to waiting. The aim was half the packets and wake-ups, and a shorter critical path. **The first is missed, and the second gains little.**

## What a point takes

A later point of `cities`, 800,000 sites on 42 machines, took 2.0 s at 252daf64. These are a node's means:

| | |
|---|---|
| tasks: processor time; by the clock | 1.07 s; 1.44 s |
| the node's other threads | 0.12 s |
| bytes sent; parcels; packets each way | 18 MB; 210; 950 |
| turns on the core: of the socket thread; of the clerk; all switches | 930; 200; 8,800 |

On twelve local nodes, with the machines' packet size, a point took 10,100 packets for 1,800 parcels. Of those 40% only acknowledged parcels or signs of life, 27% were full of data, 17% partly full, 4% signs of life, and 12% calls.
The cipher, the checksums and the copies were a sixth of the socket thread's time, and the engine was about 9 ms for each node. The rest is spread thinly.

## What lost: the transport

A link that has been idle acknowledges every segment at once, and a gang's links are idle between its stages. In 671b45cf seven variants took turns every 12 s, along one path of 150 points on 42 machines.
The counts are for 10 MB sent or received. The last column is a point's seconds over its tasks' processor time on a node, from 10 to 22 points each, and is good to about 0.03.

| Variant | Packets | Turns of the socket thread | The core's time outside the worker, ms | Wait over tasks |
|---|---|---|---|---|
| as it was | 529 | 259 | 95 | 1.85 |
| no quick acknowledgements | 492 | 287 | 103 | 1.85 |
| and one at each parcel's end | 470 | 300 | 95 | 1.81 |
| and a wake-up only when most of a parcel is there (`SO_RCVLOWAT`) | 469 | 264 | 103 | 1.88 |
| `SCHED_BATCH` for sockets and clerk, which drains its inbox before it sends | 557 | 233 | 105 | 1.85 |
| that, with the acknowledgements of the third row | 461 | 253 | 97 | 1.85 |
| a worker with a niceness of 15 | 512 | 282 | 90 | 1.88 |

*Wrong guess:* that a bare acknowledgement costs what a parcel does. A ninth fewer packets saved no time that could be measured. The kernel still acknowledges every second segment, so half was never within reach. None of it was kept.

## The gap between two points

From one verdict to the next assignment took 40 ms: 9 to save the answer, 4.5 to read for the submission, 9 to price it, 9 to commit it, and the rest with the client. A member then prepared for 20 ms, and the last one for 41.

Pricing was mostly the same few Matérn covariances, worked out again for each measure of distance from the fit's anchors. They are now remembered for the one submission, with the same bits.

| The median of 15 or 16 points, ms, on two local nodes | `cities` | `medium` | rings |
|---|---|---|---|
| pricing: before, after | 7.0, 1.5 | 5.8, 1.2 | 8.7, 1.7 |

On 42 machines it went from 9.1 to 2.2 ms, on two different sets of them. That is a third of a per cent of a large point, and 1% of one on 24,000 sites.

## Where the waits lie

These are from ten traces of that path. The tasks before the probes took a node 0.80 s, and the last regression ended at 1.03. The far field began 0.05 later. The median node's products ended at 1.71 s, and the last one's at 1.84. The end came 0.10 after that.

### What lost: level 1 as a last resort

In half of those traces the last node had lent all its finest patches, and had four to nine of level 1 left. An [earlier trial](idle-time.md) lent those like any others. So 8bfd85ac lends one only when no finest patch is left,
and three stints come before it. We expected 3%. In 1bb0642e it took turns with the old rule on two further gangs of 42, for 32 to 38 points each:

| Wait over tasks, good to about 0.03 | As it was | With those loans | And fewer acknowledgements |
|---|---|---|---|
| `cities` | 1.81 | 1.79 | 1.80 |
| `medium` | 1.79 | 1.82 | 1.81 |

The loans that we saw on the last nodes took the borrower 70 to 230 ms, where an owner takes 20 to 100, and were then often the last regression themselves. It was not kept.

### Not built

| Option | Why not |
|---|---|
| A partition that spreads its slack, or knows each span's cost | The last nodes often get no span. But in a model of the shares' loop, with span costs and speeds fitted to the traces, none of these gained 1%. A machine's passing stalls decide |
| Sparing the hosts of the top levels more | They are a third of the nodes, and had the last regression in 8 of these traces, and in 4 of 12 from other paths. But here they end their products 25 to 50 ms before the others, so that would only move the wait |
| No barrier before the far field | By our estimate 0.13 s. But both the list of strays and the tolerances would have to go, and a block that searches can reach any span |
| Looking at the moments' seals while a node waits for the regressions | The look takes 27 ms, and on the last nodes it holds up the subtotals. Up to 20 ms, but each class would have to say whether it reads moments |
| Signs of life that ride on parcels going the other way | At most 8% of the packets, which the table shows to be worth nothing |
| A shorter pilot | On `medium` building the evaluation took the median member 28 ms and the last one 95, against 9 and 41 on `cities`. That is probably the pilot, and 1 to 2% of a point. A guess from the last point would change what the budgets are tuned to |
