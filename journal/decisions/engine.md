# The engine: readers ask, and state is kept for tiles

> Who knows an edge, room without deadlock, and the 512-node simulation.

**Problem.** The graph must never be unrolled, must skip most of its tasks on the strength of numbers known only at
run time, must keep received tiles within a budget without deadlock, and must survive a lost node and any lost or
repeated message. PaRSEC does the first and none of the rest.

## Who knows an edge

1. *Both ends, as in DPLASMA.* A finished tile is announced to its successors. After a loss, the heirs of the lost
   tiles need announcements that were made long ago, so recovery needs a second protocol; and two descriptions of
   each edge must agree. Not built.
2. **Only the reader.** It watches its inputs, and the owner answers now or when the tile is finished. Chosen. It costs
   one more small message for each tile and reading node. In return recovery is "forget, and ask the new owner"
   (`Engine::lose`, 20 lines), a lost message is "ask again", and a message that comes before its graph is harmless.

The design called for numbering each change of placement and refusing older messages. That turned out not to be
needed: a finished tile has only one possible value, so it is enough not to listen to the lost node.

## Room

The design grants room oldest step first, with a reserve for the oldest. There is a simpler invariant: **give room
only to a step whose inputs are finished and whose predecessors have room.** Every such step completes, so all room
comes back, in any order and with no reserve. The one exception is a loss, when a "finished" input stops being so;
then all planning is taken back. The least budget is one step's inputs, about four tiles in double. My first figure
was exactly four, and its test failed by the 256 bytes of their headers.

## Relays

A tree computed from indices breaks when readers want different precisions or skip the tile (parsec#624). Here the
owner hangs each pull under an earlier puller of the same copy, so a relay already has room for it and wants it
itself. On 16 one-core machines, 51,200 sites on a 4 x 4 grid took 9.99 s with a fan-out of 4 and 9.93 s as a star
(one run each): with at most six readers there is nothing to relay. On 72 machines fan-outs of 2, 4 and all gave 8.6, 8.7 and 8.2 s.
Relays stay for the 45 readers of a wide gang, where a star was not tried.

## Latency

Announce, pull and send is three legs, twice for each column. So critical readers *await*, and are offered the whole
tile unasked; they keep it if there is room. At the same time pulls were limited to 8 MiB on their way. Together, on 16
one-core machines, one run before and two after: 25,600 sites 5.2 s to 4.3 and 3.7 s; 51,200 sites 13.6 s to 10.5 and 10.2 s.
I expected the limit to be the larger gain. It is not shown to be one: limits of 2, 8 and 64 MiB gave 10.1, 11.4 and 9.0 s,
and on 72 machines 1, 8 and 64 MiB gave 9.5, 8.7 and 7.9 s. The limit is now 64 MiB.

## The first user's graph, simulated

`cargo test --release -p cholla-likelihood --test scale -- --ignored --nocapture`: real engines, stand-in kernels,
640 x 640 tiles of 1,250 in double on 512 nodes, 100 Gflop/s and 10 Gbit/s each. All 44,100,800 tasks of the
factorization ran exactly once in each run. *Pivot delay* is the mean time from a diagonal tile's last input to its factor.

| | Time | Idle | Pivot delay | Moved | Peak receive |
|---|---|---|---|---|---|
| As built, 1 GiB budget | 3,714 s | 10.1% | 0.34 s | 347 TB | **1.00 GiB** |
| No flow control | 3,714 s | 10.1% | 2.42 s | 119 TB | 142 GiB |
| No flow control, first in first out | 3,765 s | 11.3% | 4.00 s | 119 TB | 136 GiB |

(At commit db2fd69, on a 32 x 16 grid.)

Without flow control memory floods, as the brief says. First in, first out makes pivots wait twelve times as long,
though that costs only a point of idle time: the nodes have a backlog of updates to get on with.
The budget has a price: 85 tiles cannot hold a window's rows, so tiles are fetched about three times. Most of the
idle time is imbalance, at 400 tiles a node.

*A wrong guess.* My first "first in, first out" kept the budget, and showed next to nothing (idle 10.9% against 10.1%).
With a queue of chains and not of tasks, arrival order is close to oldest step first, which is a good order.

## Faults, simulated

`tests/schedules.rs` runs real tiles of up to 450 sites on 2 to 16 nodes, with random budgets, windows and workers. A
witness between engine and kernel records each step of each tile, and the run must match its fault-free twin in
every step, every tile's bytes and the answer's bits. In four schedules of five a node is lost, in half of those it goes
on talking, and survivors hear of it at different times.

`CHOLLA_SEEDS=0..10000` passed at commit 14f27a7, and 6,528 of those schedules rebuilt a lost node's tiles. Of the next 10,000, seeds
13500 and 14200 ran into the test's deadline of 100 simulated seconds. Neither had hung: with one or two tiles open and every message
delayed by milliseconds they finish, bit for bit, after 128 and 176 s. My first replacement only asked that some task end every 20 s,
and a review rejected it as weaker. As that review proposed, the test now has both: that, and the 100 s plus an allowance for the drawn jitter.
With that, seeds 10000..20000 pass on the final engine; 6423 of them rebuilt tiles.
That deadline was at first looked at only after the run. It now holds at every event, for the tasks run by then, which is stricter.
Seeds 0..1000, 13500 and 14200 pass with that.

A review found that no schedule had enough tiles to be scouted. Adding some showed that the error budget was too
loose for tiles of under 32 sites; the budget was corrected.

## A hang that the simulator cannot see

Notes for one peer went 4,096 to a parcel, and a parcel's head may take 4 MiB. But a summary of the check's sums takes 15 KB,
and 50 KB with 24 covariates. When the total is opened late, its owner asks for hundreds at once. The answer was dropped as too
long, and asking again, which mends every other loss, got the same answer. The simulator sends notes one by one, with no limit.

It was found by reading. Cases of 6,000 and 100,000 sites did not hang: probably the reader had heard most of those summaries one at a
time already, or there were too few. With 450,000 uniform sites and 24 covariates on two local nodes of four threads, a parcel of 6.2 MB was dropped 56 times
before I gave up at 200 s. Notes are now cut by their encoded size, at 64 KiB, and the same case takes 113 s and drops nothing. A
larger head would only have moved the limit. A parcel that can never be sent is now logged as an error.

## One evaluation on 16 local nodes

Medium case, 51,200 sites, commit ef4fe11, `bench/single.py` on a 32-core EPYC: 5.23, 5.39 and 5.03 s, with 8.5 GB moved and 24 to
27% idle. All double took 109 s and moved 62 GB. The rest is in `bench/results/one-machine.md`.
