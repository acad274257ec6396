# Keeping a gang busy on uneven machines

> Shares from the last evaluation, work stealing, and the long tail of a gradient.

**Problem.** After [each node held only its share](domains.md), an evaluation of 800,000 sites on 42 one-core machines took 10 s, and 43 to 54% of the gang's
time was idle. With a gradient it took 20 to 40 s.

*Wrong guess:* that the waiting came from the chain of stages. The traces said otherwise. In one evaluation of 9.8 s the busiest node worked for 9.3 s, and the
median node for 5.4. No change to the order of tasks can help while that is so.

All figures are from one set of 42 separate machines, at points that are drawn within 20% of the true parameters. The programs ran one after another. The
same work varied by about a tenth between runs, so smaller differences mean nothing. [The raw lines](../runs/results/balance.txt) have every run.

## Shares from the last evaluation

Shares were set by each machine's speed at the finest regressions. Over seven evaluations, three things made the busiest node 1.5 to 2 times as busy as the mean:

| Cause | About | Does it last? |
|---|---|---|
| A node's place: one in a corner has half the halo of one in the middle | ±22% | yes |
| Whole spans: a node has only four or five | ±11% | yes |
| The machine's speed, which changes from second to second | ±20% | no |

So the node with the verdict now tells the leader how much of the work each member had, and how long that took (`admission/rates.rs`). The next evaluation
of that dataset is divided by a running mean of those rates. This is the *persistence* that Charm++ balances by. It needs no model of halos or clusters.
The busiest node went from 1.8 to 1.45 times the mean.

Before there is any rate, a machine's own timing counts only by its square root. Taken in full, it gave one machine eleven times the spans of another, and the
first evaluation's busiest node was 2.6 times as busy as the mean. With the square root, and with the loans of the next section, it is 1.6.

## Work stealing

Shares cannot follow a speed that changes from second to second. So an idle node now *borrows* a tile from one of its six neighbours ([now four](../bugs/borrowers-hold-too-much.md)), makes it, and sends it back (`ptg/src/engine/loans.rs`).
The tile keeps its owner, so no reader and no repair knows of the loan.

We had ruled this out, since a byte costs these machines as much as a thousand flops. But a finest patch takes 100 to 250 ms to make, and about 20 ms to receive. Only three
classes are lent: the regressions, the audit and a derivative's trace, all of the finest level. A patch of level 1 would need its near pairs, and a far-field product
needs more bytes than it is worth.

| Medium, later points | Seconds | GB | Idle |
|---|---|---|---|
| shares by a machine's own timing | 9.7 to 12.0 | 5.1 | 44 to 54% |
| shares by the last evaluations | 9.2 to 10.7 | 5.0 | 35 to 44% |
| the same, run again later with the loans switched off | 10.1 to 11.6 | 5.1 | 38 to 41% |
| with loans | 9.5 to 10.2 | 5.9 | 33 to 37% |

Loans gain about 8%, and move a sixth more bytes. They are off in a gang whose members have different kernels, since the bits would then depend on who made a tile.

## Waiting for tiles that are never read

A patch's check had a step for every span, and waited for that span's tile even if it then skipped the step. So did the far field's products, for every part. Both were barriers across the
whole gang. A step is now cancelled by its first input, and its second is never asked about. The far field's small tiles for unions of spans are also sent ahead of the large ones.

With that, and with [62 probes in place of 126](experience.md), medium took 6.5 to 7.6 s, moved 3.6 GB and was 26 to 31% idle. We did not time the two apart.

## The gradient's long tail

With a gradient, most nodes had finished after two thirds of the time, and a few hosts of the top levels went on alone. There were three causes.

- The far field's tiles for a derivative ranked after all traces, so every node's products waited for the slowest node's traces. They now go first.
- The *padding* is the dummy sites that fill the last cells. Their share of a trace was taken by tracing against a whole matrix. At the top levels that made the basis of **all** the sites: 2 s and 400 MB.
  It is now found by going down the one block of each level that has both sites and padding (`multiscale/padding.rs`).
- A node is sent only the smooth quad of a pair whose details it does not read. But the trace guessed that details would be wanted, asked for all of the pair,
  and so made it again from the sites. That happened 50,000 times in two evaluations.

| Cities with a gradient, later points | Seconds | Core-seconds in tasks | Largest node, GB |
|---|---|---|---|
| the first cause mended | 20, 29 | 425, 469 | 2.4 |
| and with loans | 21, 21 | 450, 455 | 2.5 |
| and all three mended | 12.9, 13.9 | 347, 325 | 1.2 |

## A bug that the new test found

`schedules.rs` now runs seeded faults while tiles are lent. It found an older bug in the engine. A chain can end early, when its tile turns out to be empty. If a node heard of a loss while a worker was ending such a chain,
it planned that chain's later steps, whose inputs were empty too. That panicked, and would have stopped a second node.

## Not built

- *Vectors in fewer bytes.* Single precision adds about 1e-7 to each entry of an image, and by our estimate the asymmetry would then take a third of the tolerance on medium. Six bytes
  would be safe, but would save only a quarter of the vectors' traffic, which is about 5% of the processor's time.
- *Two analysts on each node, in gangs twice as wide.* One would fill the other's idle time, but halos grow with the root of the width. By our estimate that gains a tenth.
- *Multiplying near pairs before the unions arrive.* The gap before the products is now about 0.4 s, and most of it is the transfers' own processor time.

## What 512 machines showed

Twelve analysts got [3,502 evaluations an hour](../runs/separate-machines.md#twelve-analysts-on-512-machines), and those with the strong data waited 106 s at the median.
*Wrong guess:* that admission gave them less than their share. The fits' own reports show that all twelve had the same gangs: about 30 nodes for the first point,
then mostly five each for a batch of four points, then 42 for each later point. The strong data costs two to three times as much, so those analysts were still in their batch when the others had left it.

Two things in that are not understood or not mended.

- Four gangs of five are 20 nodes, where a share is 42. We did not find out why the shares were so small at first.
- A point of a batch that needs a second attempt keeps the whole batch waiting, and on five nodes an attempt takes a minute or more.
  Taking a batch's points in turn, each on the fit's whole gang, would give the first answer four times sooner and let the later ones use its predictors. We have not built that.
