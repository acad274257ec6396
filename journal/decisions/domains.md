# Each node holds only its share

> Each node makes only its share of the basis; slices; shares by speed; where the top levels go.

**Problem.** At a2a83ec a fit of 800,000 sites was refused on machines of 4 GiB, however many there were. Every node made the wavelet basis and its
moments for all the sites, which took 7 to 11 s and 575 MB, and it kept three of them. It also pulled whole tiles to read a few columns: on 42 nodes an
evaluation moved 15 to 22 GB, most of it never read.

Fast multipole codes solve this with a *locally essential tree*: a process owns a run of one tree, and adds only the cells that it reads. We did the same.

All figures are for 800,000 sites on 42 separate one-core machines of 4 GiB, unless they say otherwise. Each is one evaluation. Those machines differ
up to fivefold, and a new set of them can be a third slower than the last, so compare times only within a table. Bytes do not depend on that.
[The raw lines](../runs/results/domains.txt) are the reports of evaluations that asked for 42 nodes and a trace, on data from `cholla simulate --sites 800000`. The script that sent them is not kept.

## The basis

There were two ways to stop rebuilding it.

- **An anchor.** A fit names one model, every evaluation uses that model's basis, and the ledger records it. Each node still makes and holds all of it once.
- **A lazy basis.** Each block's rotation and moments are made when they are first read. A node then makes its own blocks and their surroundings.

We chose the second, and did not build the first. It leaves nothing to remember: each part is a function of the sites and the model, so an answer depends
on its request alone, and any node can repeat it. It also mends the memory, which an anchor does not.

An upper cell depends on all the sites below it, so laziness alone would make every node touch every site. The class `Branch` holds what lies under one top cell, and
`Halo` brings each node the part that it is likely to read. **That is only a guess, and a wrong one costs time and nothing else:** a node makes whatever it was not sent,
with the same bits. The tests run cold nodes beside warm ones to hold that.

When the parameters move, few blocks change their minds about being mixed. A new basis takes over every part of the last that lies above no such block.

## Slices

A reader may now ask `ptg` for a *slice* of a tile: a set of numbered parts, which the graph defines. The owner cuts them out as it sends them. Each record
carries its own checksum, so a slice is checked as a whole tile was. The probes, the residuals, the bands of near pairs and the branches all travel in this way.

We first sent every band within five hops of a node's cells. **That guess was wrong in both directions.** On the medium case nodes made 152,000 pairs of level 2 again,
21,000 of level 3 and 1,800 of level 4, and each level costs sixteen times the one below. On cities the bands were 3.8 GB, of which 35% was read. The far predictors of a
regression are nearly all smooth variables, so a band now has a short record with only those. Level 2 takes whole records within four hops and short ones within eight.

The top levels also rebuilt moments of level 2 for pairs that were too near to expand, but not near enough to be in a band. Such pairs are now in the bands.

## The same bits on any gang

Patches are now fixed by the number of sites, and no longer by the gang. Their sums go up a fixed tree (`totals.rs`), where they all went to one node. So with the far field the
log-likelihood has the same bits on any gang of like CPUs, with any shares, cold or warm. It did cost a hole: a step of a subtotal that ran twice passed the check with a wrong
answer, until subtotals counted their steps.

## Shares

With equal shares, 61 to 66% of the gang's time was idle. We took that for the critical path. The trace said otherwise: one patch of level 0 took 0.03 s on one machine and
0.26 s on another, and all waited for the slowest. No figure of the hardware shows this, so each node times its own regressions (`Pace`), and admission deals spans in proportion.

| | Medium, s | GB | Idle | Cities, s | GB | Idle |
|---|---|---|---|---|---|---|
| equal shares, the same point again (d5050d8) | 17.9 | 10.5 | 61% | 15.8 | 7.6 | 66% |
| shares, and the [new far field](far-field-in-a-gang.md); points 20% apart | 11.3, 10.1, 9.4 | 4.4 | 47 to 57% | 18.4, 17.5, 14.9 | 5.7 | 61 to 69% |

The two rows are of different machines, and the second has two changes, so it does not isolate the shares. Their price is memory: the node with the largest share had 2.3 GB resident with a
gradient. So a share is at most 2.5 times the mean, and no larger than the node has room for.

## Where the top levels go

A node's part of level 3 is a few cells, and it reads many times as many round them. So the upper levels go to fewer nodes, as in multigrid. We built three placements.

1. **Spare nodes,** which get no spans at all (in d5050d8). They were taken only where the spans did not divide evenly. We never timed this against the others.
2. **A few nodes at the end of the gang,** with the top levels counted as spans of theirs (ea390bb). On cities, everybody waited for those few.
3. **The fastest node of each group of neighbours,** which is spared some spans (f1e30cc). This one stayed.

These ran one after another on the same machines, at points 20% apart:

| | Medium, s | GB | Cities, s | GB | Idle on cities |
|---|---|---|---|---|---|
| placement 2 | 17.1, 11.5 | 4.5 | 17.3, 14.9 | 5.0 | 62 to 65% |
| placement 3 | 11.1, 12.2 | 5.2 | 12.1, 11.5 | 5.9 | 48 to 50% |
| and [faster arithmetic](arithmetic.md) | 13.2, 12.1 | 5.1 | 13.8, 10.1 | 5.8 | 45 to 58% |
| and spans weighted by their near pairs (4ad2b9e) | 14.2, 11.8, 9.9 | 5.2 | 10.5, 10.0, 10.0 | 5.8 | 45 to 47% |

Placement 3 moves a sixth more bytes, and is clearly faster only on cities. The last two rows are within the noise of the second.

## Smaller decisions

- **The order turns like a Hilbert curve,** so that a run of spans is compact. At 400,000 sites on 16 local nodes that took the bytes from 1.28 to 1.17 GB, and the processor's time from 93 to 83 s. Those are single runs on a busy machine, whose output we did not keep.
- **The gradient ranks last,** one derivative at a time, so that its vectors are not all alive together. A check that has missed does not wait for it.
- **A lost node has one heir.** If its spans were dealt out, every heir would have to make the same halo. The price is that the heir needs twice the memory, and on a nearly full
  cluster it has to start over. We overlooked that such a retry doubled its demand, so that [one lost node could refuse an evaluation](../runs/audits.md#since-each-node-holds-only-its-share). It no longer does.
- **Private tiles.** A tile that only its own node reads is freed after its last reader.

## What is still missed

The aim was 5 s, 4 GB and 30% idle, in 1 GiB a node. We have 10 to 14 s, 5 to 6 GB, 45 to 57% idle and 1.4 to 1.7 GB.

- Strong, whose log-likelihood is near zero, takes 20 s, and took 95 s at a point that needed a second pass and then a second attempt.
- The tasks take about 220 core-seconds on these machines, which is 5.2 s of 42 cores with no idling and no traffic. A fit does not yet keep its predictors, which should save about a sixth of that.
- A machine's speed changes within an evaluation, and shares are fixed at its start. Only stealing work would follow that.
- The far field's unions wait about 1.5 s behind long tasks, which cannot be interrupted.
- Every node still parses the whole dataset and orders all the sites, which is about 130 bytes a site besides the dataset. That rules out ten million sites on these machines. ([Since mended](stored-form.md).)
- All vectors still travel in double.
