# What a gang adds

> What messages and bytes cost on small machines; sending only what is read; local graphs.

**Problem.** At 007a1d86 the arithmetic was cheaper than at ff42fc08, and on 42 one-core machines a later point of 800,000 sites was no quicker: 4.5 to 5.3 s, against 3.8 to 4.9.
Over loopback bytes are nearly free, and local nodes share their cores, so one machine could not tell why. We asked separate machines three questions:

1. What does a byte cost there, and where does the timeline stall?
2. What does each of these gain by itself: batched news, late pulls, loans, smaller spans, lanes?
3. With all the cheaper arithmetic, how do later points, whole fits and the tile Cholesky compare with ff42fc08 on the same machines?

Each had a new set of machines, and sets differ by a fifth or more. The data is `cholla simulate --case cities --sites 800000 --seed 5`, or `strong`, with points within 1% of the truth unless it says otherwise.
[The raw lines](../runs/results/what-a-gang-adds.txt) have every evaluation. The *model* is `POINTS=3 cargo run --release --example gang -- cities.csv 42 0 0.05 0.8 0.1`. Its counts are exact. Its seconds were about a fifth above the real ones.

## What the machines showed

- **A message costs each end about 170 µs, and a byte 4.5 ns.** So a note costs as much as 40 KB. That is from what a spinning process lost beside a bare TCP stream, on four pairs of machines. A node sent 5,200 packets for each point.
- Of 4.3 s, all but a few nodes were idle for 1.1 s while the hosts of the top levels received their bands. Bands were 1.2 of 2.5 GB.
- The report's `core_seconds` cannot see the tunnels or the hypervisor, which took about a quarter of each core. It counts them as idle.

*Wrong guess:* that the `Tolerances` barrier was a main cost. The far field's unions are a barrier anyway, and the slowest node's packages come last with it or without. We left it.

## What each change gains

The third point in the model. Each row keeps those above it.

| Change | Seconds | GB | Notes | Parcels |
|---|---|---|---|---|
| 007a1d86 | 5.64 | 2.29 | 131,000 | 77,000 |
| A node is sent only the quads that it reads (70d8201a) | 4.20 | 1.40 | 119,000 | 67,000 |
| A span waits only for the patches that reach it, and a top patch has four blocks (28deaeab) | 3.47 | 1.38 | 45,000 | 39,000 |
| A stage's tiles are announced together (fc3be581) | 3.31 | 1.52 | 46,000 | 24,000 |

The last row began from a saved first point, so its nodes had less of the basis. With these and a first step in the far field, real machines took 2.8 to 3.1 s. There the following took turns, eight or nine points each:

| On 42 machines | Mean seconds | Range |
|---|---|---|
| batched news, late pulls and loans | 3.08 | 2.84 to 3.40 |
| without batching | 3.28 | 3.13 to 3.42 |
| without late pulls | 3.01 | 2.84 to 3.22 |
| without loans, and so 0.2 GB less | 3.09 | 3.00 to 3.27 |

**Quads.** A pair used to travel as its smooth quad or whole, and the top levels got all within twelve hops, in case a block searched. Now a pair is four records, and with kept predictors no block
from level 2 up searches. Those are a sixteenth of the blocks, and the check still sees what they leave. If they wear ten times over, `|F|^2` grows by half, and the policy tightens the rest or takes a new anchor.
Fetching more only for a block that searches was not built: on two stretches of paths a sixth to a third of the blocks searched at three points of six, so nearly every node would fetch.

**Strays.** Which spans a patch reaches is known only afterwards, so every span watched every patch.

| Option | Verdict |
|---|---|
| Forbid predictors beyond a fixed list | On `strong` some blocks reach 18 hops, where most reach 6 |
| Send all the edges up and down a tree | No span could add anything until every patch was finished |
| **A guess, and a list of the exceptions** | One more round of notes. Only this was built |

**Batching** has no timer. The engine holds a tile's news while it has ready tasks of the same stage. A timer would need 100 ms to catch much, and would add that to each of a dozen hops.

## First points

A first point's reach is a guess. These are the most hops at which a block had a predictor, or a last candidate, in 99 blocks of 100:

| | Level 2: details | smooth | Level 3: details | smooth |
|---|---|---|---|---|
| cities | 5 | 6 | 5 | 6 |
| strong | 17, but 5 in 85 of 100 | 18, but 6 in 85 of 100 | 13 | 15 |
| the old guess | 4 | 8 | 12 | 12 |

So the guess now depends on whether the basis has kriging weights, and no details of later cells are sent. The bands of `strong` went from 2.31 to 1.64 GB in the model.

Those weights take 7.5 µs a site, and each node made them for its halo too. Near a log-likelihood of zero they change at most points. They are now made once and sent, for 0.31 GB.
In the model the basis, bands and regressions of `strong` went from 226 to 180 core-seconds, and its first point from 12.1 to 10.5 s. That includes the new guess and others' changes of that hour.
Rotations and moments take 3.4 µs a site to make and about as long to send, so a node still makes its own.

## What lost

- **Late pulls** (2b21281d): a node pulled nothing for a later stage while it had ready tasks of this one. It gained nothing, as above.
- **Spans of 2,048 sites,** for finer shares: 3.3 to 3.8 s against 2.8 to 3.1, with a tenth more processor time.
- **A halo that awaits only what its node lacks** (in 70d8201a). An heir then takes other steps than the lost node did, which `schedules.rs` caught. The first bands now do without the halo.
- **Lanes gain nothing here.** Four points at once took about 12 and 11 s, as three on 14 nodes each and then one on all. One after another they take 11.6. A lane's nodes must first make a new part of the basis.
- **Loans** no longer gain at later points. We kept them for first points, whose patches take three times as long and whose shares are only a guess.

## Local graphs

Indices have 32 bits, spans stay at 4,096 sites, shares work on 1,024 nodes, and a node's slots and reach cover only its surroundings. `graph.rs` counts a node's part on a strip, with 12,500 sites a node:

| The median node, and the third largest | Its tiles | Others' tiles that it asks about | Their nodes |
|---|---|---|---|
| 32 nodes | 272, 347 | 156, 243 | 20, 29 |
| 128 nodes | 270, 346 | 145, 228 | 22, 40 |

No graph of over ten million sites has been built. These still grow with the whole:

- Two nodes hear from all the others, for the strays, the tolerances and the counters, and the first sends each the total. At 1,000 nodes we expect about a second.
- Every node lists the whole tree of subtotals, and runs through all the tiles of a few classes to find its own.
- **Seven levels stay.** One node makes a whole branch, which has 262,144 sites at seven levels, and would have a million at eight. So 100 million sites have a coarse matrix of 6,100 rows. More levels need rotations that are made from
  their children's moments, and not from the sites.
- Graphs still name nodes (`Halo`, `Bands`, `Strays`, `Export`), and a gang keeps to the end every tile that another node reads.

## What it came to

52feaebd has all of this, and that day's cheaper arithmetic. Its `quick` build took turns with ff42fc08's release, point by point, on a slow set of machines. Each figure is one run. All 16 pairs of answers were within 0.03 of their bounds of each other.

| Seconds | ff42fc08 | 52feaebd | Gain | The target's gain |
|---|---|---|---|---|
| cities, first point | 18.2 | 12.0 | 1.5 | |
| four points 1% apart | 5.5, 4.8, 4.7, 5.0 | 3.4, 2.8, 2.9, 3.8 | 1.5 | 3 |
| five points of an optimizer's path | 8.6, 7.0, 6.9, 5.4, 7.4 | 6.1, 3.9, 3.6, 4.0, 3.4 | 1.7 | 3 |
| a whole fit, with its upload | 59.8 | 22.5 | 2.7 | 3.9 |
| strong, first point | 28.1 | 17.0 | 1.7 | |
| two points 1% apart | 20.5, 15.2 | 14.2, 13.9 | 1.3 | 4.4 |
| three points of a path | 20.1, 10.8, 8.9 | 8.2, 5.7, 8.6 | 1.8 | 4.4 |
| a whole fit | not run; 89 on other machines | 37.8 | | 3.6 |

**Every target is missed.** A later point of cities is still 28 to 42% idle. On `strong` a node reached 1,666 MB, against 1,535. The time ran out before the tile Cholesky's turn.

The near points of `strong` are slow by the policy's doing. The first had half the probes and half the budget of its anchor, but no block searched, so it took a second pass. The next was a new anchor.

`cholla plan` was not changed. At 0c98813a it said 3.7 s for a later point of cities, and 6.6 for `strong`. On one to four local nodes it was within a factor of 1.5 in seven runs of eight, and half the truth where noise dominates.

## What is left

Of 2.85 s at the second trial: regressions and bands 1.2, the wait for the top levels 0.3, packages 0.15, their exports 0.35, products 0.4, the wait for the slowest of those 0.25, and 0.2 between evaluations.
Level 1 takes 22.6 core-seconds on the gang and 15.3 on one node, and levels 2 and 3 take 7.5 and 4.3. Exports are 0.72 of 1.35 GB.
