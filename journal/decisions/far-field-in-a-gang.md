# The far field in a gang

> Its regions are the spans; a reader makes the moments that it can; what it moves and computes.

**Problem.** At 800,000 sites on 42 nodes, the [far field](far-field.md) moved 6.6 of the evaluation's 10.5 GB. It had a tree of its own, so most of
`X` changed node on the way in and again on the way out. Every region sent its moments to every node. Between neighbours, a cluster's moments
travelled beside those of its halves. And 64 regions do not divide among 42 nodes.

On the first user's machines a byte takes as long as about 1,000 flops. A *row* below is one number for each vector, which is 1 KB with 126 probes.
The machine was overloaded threefold, so times are good to about 20%. Bytes and counts are exact.

## The design

**The regions are the spans.** They are runs of the multiscale method's order, and live with their probes and residuals. The midpoint cuts within a
region stay, and are made when a node first looks into the region. Above the regions, runs are joined where that leaves the smallest frames, which finds
the cuts of the k-d order without being told them. Regions and their unions are the *parts*.

**Each part plans and multiplies its own pairs.** It gets its candidates from its parent, so a node plans only its own parts and those above them. A union's
moments are made from those of its halves, and go only to the nodes that have a pair with it. A union's pairs give one polynomial, which the regions below read.

**A reader makes what it can.** To make the moments of a cluster from its sites takes about 40,000 flops a site, and to be sent a row takes a million. So an export
has the fewest rows from which its reader can make the rest. A small dynamic program chooses, for each cluster, among its sites, its moments and its halves.

**The bits do not depend on that choice.** A cluster's moments are made in one way only: from its sites if it has at most 384, and otherwise from its halves. The
shifts are triangular, so a moment does not depend on how many others are made with it. That needed one change to the kernel. Rows shorter than a register
were multiplied without fusing, so one vector at low orders rounded differently from the same vector at high ones. The test of three gangs found it.

**Less is kept.** There is no copy of `X` in the tree's order: a task gathers the rows that it reads. A package has only moments, and in regions of more than 2,048 sites
only those of the larger clusters. Packages and products are freed after their last reader, unless a map will read the products.

**A derivative needs only `X' D X`,** so only its lower half is multiplied. Its tasks rank after the check's.

**Frames cross the date line.** The hierarchy cuts in space, so on the globe a few spans lie on both sides of it. Their frames went all the way round, and were
near to every region. Such a frame is now turned. A union that goes round the globe and has a turned half is never interpolated, as it does not hold that half's frame.

On 1,000 drawn cases in eleven layouts, one of them across the date line, the worst error was 0.037 of its bound (`farfield/tests/product.rs`).

## What it moves

| Medium | Before | After |
|---|---|---|
| 200,000 sites on 11 nodes | 554 MB | 184 MB |
| 800,000 sites on 42 nodes | 6.6 GB | 1.87 GB |

The aim was 1.5 GB, and it is missed. What is left grows as the surface of a node's sites. These are rows sent for each site, on uniform sites at a tolerance of 2e-8:

| Sites | Nodes | Rows | `380 (sqrt(nodes) - 1) / sqrt(sites)` |
|---|---|---|---|
| 100,000 | 2, 4, 16, 49 | 0.41, 1.02, 3.37, 6.20 | 0.50, 1.20, 3.60, 7.21 |
| 800,000 | 2, 8, 16, 39, 128 | 0.14, 0.71, 1.26, 2.23, 3.99 | 0.18, 0.78, 1.27, 2.22, 4.37 |
| 3,200,000 | 64, 256 | 1.48, 3.20 | 1.48, 3.18 |

The forecast uses that formula. At 800,000 sites on 39 nodes, cities send 2.3 rows and roads 0.9. **The whole globe sends 4.1** (4.6 before its frames could turn), which the
forecast does not know. Of the 2.2 for uniform sites, 0.8 are sites, 0.4 are the moments of unions, and the rest are the moments of regions and of clusters in them.

**With a gradient**, the far field moves 2.3 GB. That run also showed 2.3 GB of *notes*. A span's residuals announced the check's sums, which
are then about 300 KB, and every node hears of every span's residuals. The sums now have a tile of their own, and the notes are 0.34 GB.

## What it computes

The aim was half the core-seconds. That is missed altogether: **the arithmetic is about what it was.**

*Wrong guess:* that the product ran at 30% of the core's peak. That figure counted only the blocks. For each site and vector they take 5,400 multiply-adds,
but making moments takes 1,900, moving them to nodes and between frames 1,400, and evaluating polynomials 500. With those the kernel ran at about 70 Gflop/s, where a loop of bare
multiply-adds reached 108.

Spans are a third the size of the old regions, and that costs. More pairs lie between two regions, and are generated twice: 76% at 2,048 sites a region. The fine operator does little else,
and takes up to a third longer. On 25,000 to 120,000 sites and 1 to 4 nodes, the far field's tasks took 7% to 33% longer than before in four of six cases, two of them on real data. That is a
few percent of an evaluation. With a gradient they took less.

| Tried | CPU time of the rough product | Kept |
|---|---|---|
| register tiles of 6 rows by 4 vectors, for 8 by 2 | 7% less | yes |
| the pairs of one cluster together | 2% less | yes |
| no interpolation nearer than 1.3 half sides, for 0.9. The high orders of such pairs were inherited by all the clusters within. | 0 to 4% less | yes |
| the planner's four other constants, the leaf's size, the limit of 384, and a charge for making moments | a count of the work fell by at most 5%, and the rows sent not at all | no |

## Not built

- *Moments of high order in single.* They are about half of the moments' bytes, and their weight in the product is tiny. But the rounding is not linear, so it needs
  a new term in the bound and in the test of asymmetry. It would also have to happen where nothing is sent, to keep the bits.
- *Sending a union's halves in place of the union.* The halves would need higher orders, which takes back most of the gain.
- *A pair between two regions of one node, generated once.* The bits could be the same. It would save up to 40% of the fine operator on one node, but one task would leave numbers for another
  outside any tile.
- *Derivatives that read the sites of `Sigma`'s exports.* They send their own, for 32 vectors and half of the pairs.
- *Chains that list only their real sources.* Those depend on the tolerances, so a product's chain has a step for every part, and skips most. At 2,048 spans that is 17 million
  skipped steps for each matrix, over the whole gang. This was [built later](tables-of-differences.md).
