# Lent products

> Idle nodes borrow the far field's fine products; why plans and tables are not made ahead.

**Problem.** On [499 machines](../runs/where-the-time-goes.md), half of a point lies after the median node's last regression, and a node has tasks for only 1.0 s of those 1.75.
The aim was to take 0.4 s off. **It is missed: the gain is about 0.1 s,** or 3% of a point.

## What the traces promised

The last product ended 1.27 s after the tolerances, and the mean node's last one at 0.95. These are replays of 94 traces, with each node's measured times.

| Design | The last product, s |
|---|---|
| as it was | 1.27 |
| a tenth, a fifth or a third of the work is done while a node waits for the regressions | 1.17, 1.12, 1.10 |
| no barrier before the far field, and no node waits for a neighbour | 1.08 |
| a quarter of the work may be lent over two places, or over four, at 1.4 times its cost | 1.05, 1.03 |

Work ahead soon stops gaining, because the nodes that end last have mostly had no wait to do it in.

## The design

A whole product is [too dear to lend](idle-time.md), since its borrower needs the probes. But the fine operator has only the data's few vectors, and is a quarter of the time, or 40% on the sphere.

- All that the fine product on one span reads is copied into one tile, its *bundle*, of about 1.5 MB. The product is then a tile of one step, which the engine can lend as it does a patch. A borrower makes the same bits.
- A node takes its rough products first, so that what is left at the end can be lent.
- The fine operator used to fill some of the wait for the unions. So a rough product now takes its pairs with other regions before anything of a union has come.
- Each node does this for at most 32,768 sites, and fewer with a mean. Lone nodes, second passes, spans above that size and means of over three terms have no bundles.

## On 42 machines

**The question** was whether the replays hold where machines really stall. One trial build chose among six variants by a hash of each point's range, so they took turns along one path for each dataset.
That is 117 points of 800,000 sites, in [one run](../runs/results/lent-products.txt). These are the seconds from the last regression to the end, and the number of points.

| | `cities` | `medium` | the sphere |
|---|---|---|---|
| as it was | 1.24 (4) | 1.20 (6) | 2.03 (1) |
| **loans** | 1.15 (9) | 1.10 (8) | 1.90 (3) |
| and work ahead | 1.11 (13) | 1.15 (3) | |
| and also the fine products after the checks | 1.18 (13) | 1.06 (3) | 2.24 (3) |
| or loans over four places | 1.16 (6) | 1.08 (8) | 1.91 (4) |
| or no separate step across regions | 1.13 (10) | 1.12 (12) | 2.03 (7) |

On the two planar datasets together, **loans gain 0.11 ± 0.03 s.** The sphere has too few points to tell. The step across regions gains nothing that these points could show, but in a trace without it nodes stood idle for up to 0.2 s, and one borrowed before its own rough products.

A fifth of the fine products are lent. They cost the borrower 1.4 to 1.6 times the usual, since it plans them again and shares no blocks between them. With the bundles, a node's tasks after the tolerances grow by 0.02 s, and by 0.13 on the sphere. In the modelled gang the bundles are 0.06 of a point's 0.74 GB.

**Why not 0.22 s.** The last nodes lend all that they can, and their rough products alone take 1.3 to 1.6 times the mean. Some have a span too many, and some are slow just then.

## What lost

**Plans and tables ahead,** in the commit "Lend fine products, and make plans and tables while a gang waits". They need the tolerances, which follow from the solution. So those were rounded down to powers of two, and each node foresaw them from its last attempt.
The work ran at the lowest priority, and a node with nothing else still borrowed patches. No bit depended on the guess.

- The last solution's size alone foresaw about half of the tolerances along a path. Scaled by the pilot's misfit and by a site's precision, it foresaw four in five.
- A node did 0.09 s of work ahead, and its tasks after the tolerances fell by only 0.037 ± 0.008 s. The tolerances came 0.014 ± 0.005 s later, behind those tasks.
- The point was shorter by **0.016 ± 0.022 s,** so it was removed.

**An idle owner makes its lent tile itself at once.** In two points of three the last regression is a borrowed one, and the last fine product more often still. In replays of the traces this gained at most 0.006 s for patches, and lost up to 0.08 for products: a task cannot be interrupted, and the borrower is mostly nearly done.

## Not built

The figures are estimates.

| Option | Why not |
|---|---|
| Couplings ahead | They are a tenth of the far field, but take over 100 MB on each node, and a quarter of their time to read back. The late nodes would still have no time for them |
| Near entries ahead | 12 kB a site, and memory gives an entry little sooner than the generator does |
| Lending rough products from packed exports | 3 to 5 MB each, and the borrower would end about when the owner does |
| Bundles cut to what the span reads | About 5 ms at each end of a loan, which the owner would spend on finding out |
