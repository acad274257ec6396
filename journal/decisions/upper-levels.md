# The upper levels in linear time

> Far pairs of cells from their moments, with their bound and their audit.

[Each pair has since come to be made once](pairs.md), with other tolerances and with its witness beside it.

**Problem.** A square between two cells of an upper level was made from all the entries between their sites. The coarse
matrix alone was a pass over `n^2 / 2` entries, each further level cost four times the last, and the audit leaned on the product
by every entry. So there were few levels, and the coarse matrix had 12,500 rows at 800,000 sites.

## What is asked for

At 100,000 even sites, each cell of level 1 (64 sites) was paired with 190 earlier cells, and each pair was made three times, by
different patches. The gap is in sides of a cell. A pair's *weight* is what the trace does with an error of 1 in its entries.

| Gap | 0 to 1 | 1 to 2 | 2 to 3 | 3 to 4 | 4 to 6 | 6 to 8 | 8 on |
|---|---|---|---|---|---|---|---|
| pairs for each cell | 9 | 12 | 15 | 19 | 46 | 41 | 48 |
| their weight, in all | 3,000 | 200 | 16 | 1.5 | 0.2 | 0.02 | 0.005 |

So three quarters of the work is at level 1, where a pair has only 4,096 entries and takes 5 µs.

## Options

| | A pair takes | |
|---|---|---|
| Chebyshev nodes in both boxes, `(W'P) K (P'W)` | `p^4` entries, for `p` from 8 to 16 | No better than entries at level 1, and little at level 2. Counted, not built. |
| One `K` for the sixteen pairs of children | 4 µs, by my count | The parents are half as far apart, and need a higher order. Not built. |
| Taylor's series about the centres | | It gains a factor of about 3 a degree where Chebyshev's gains 6 to 10. Not built. |
| **Chebyshev nodes on the box of differences** | 200 entries, and 3,000 products of 16 numbers | 1 to 2 µs. Chosen. |

The covariance depends only on `x - y`. So it is interpolated once, on the box that holds all differences, and written in powers. By the
binomial theorem the covariance of two weighted sums is then a convolution of those coefficients with the *moments* of the two cells, as in a
Cartesian fast multipole method. Keeping only total degrees below `q` leaves `q^4 / 24` products. The moments are those of the rotated
variables, so a far pair needs no rotation. They take 360 bytes a site in the plane, and are kept with the basis.

Pairs nearer than about three sides are put together from their children's pairs, and kept. In space the same code has three axes, and a
power along a thin axis counts for more in the degree. A pair then takes about ten times as long, so on the sphere level 1 is all
from entries. A family without a proved bound has no far pairs: it makes one pass over all entries, and the audit another.

Where noise dominates, blocks are [mixed](wavelet-basis.md), and a pair of blocks takes all sixteen pairs of cells. More than half of those were
wanted only for their smooth variables. These are now taken from the next level: kept if they are near, or else expanded once and rotated back.
That left 40 to 80% of the expansions at level 1, on four cases.

## The bound

An expansion returns `e`, such that its error has a Frobenius norm of at most `e` times the sites in a cell. That is what an error of `e` in every
entry would do, since the cells' weights are orthonormal. It is the sum of these, with `u` the roundoff:

- **Interpolation,** by the far field's bound for one side against a point, axis after axis.
- **What is cut off:** the sum of the sizes of the Chebyshev coefficients that are dropped. It is measured, and sets the degree.
- **The values:** the generator's error, and `5.2 u` for the place of a node, times Lebesgue's constants.
- **Arithmetic.** The value at the middle is taken off first, and its moments are summed in twice the precision. All else is in proportion to the
  *variation* `V`, which is the sum of the sizes of the other terms. A transform of order `p` adds `sqrt(2) p (p + 4) u V`, and later axes
  magnify that. Going to powers adds `80 u V`, and the two sums of `T` terms `2 T u V`. A child's box lies within its parent's, so moving
  a moment magnifies no error. Each level adds at most `160 u` of the most that a moment could be, which meets `V` once for each cell.

These counts have since been [tightened](centring.md#the-expansions-own-floor).

The errors of a near pair's children add in squares. A block's trace is off by at most `sum |E_ab| |W_a| |W_b|` over pairs of cells, with its
weights `W` as they came out. The coarse trace is off by at most `|inv C| |E|`. Both go into the part of the bound that a retry tightens.
Nothing else needs these squares to be right: the check multiplies by the true matrix.

`farfield/tests/difference.rs` draws 1,500 pairs of boxes, with sites in their corners. No error is above its bound, and some are above half.

## How accurate to be

The bound is found afterwards, so the tolerances only aim. Each is a share of the allowed error, times a guess at the variance of the two cells' details.

- *Wrong guess:* that weights fall with the gap over the size of the cells. Two stations are infinitely far apart by that measure, and are neighbours.
  The error was 2.4 times the whole budget on stations, and 7.9 times on tight clusters. Asking the cells' ancestors too brought both below 0.03.
- *Wrong guess:* that a far pair may always be rough. Its smooth quad is part of a near pair of the next level, where weights are large. So a pair has
  two tolerances, and is expanded for each.
- The coarse bound knows only the norm of the inverse, so one tolerance must serve all its entries. That norm counts the padding, which I forgot:
  with 400 coarse rows the term was 0.1 to 0.7 of the budget, and 0.01 once the padding was in the guess.
- An axis counted as flat if most cells of level 1 were. On boreholes the cells above are not, so none of them was ever far.

Rounding leaves a floor of about 5e-14 of the variance in each entry. It shows on smooth fields with a nugget below about 1e-3.

## Faults

The probes see a symmetric fault only by its square ([check](check.md#faults-that-the-probes-cannot-see)). So all that the traces were given must have a second witness.

Call the entries and expansions that a quad was made from its *sources*. Every quad carries a balance, which with its own fingerprint gives that of
its sources. The trace takes that sum from the very numbers that it read. The audit walks the same pairs by other code, generates the sources again, and
subtracts their fingerprints. The attempt is repeated unless the total is zero.

| Fault | What stops it |
|---|---|
| An entry, or anything in an expansion: a node, a value, a coefficient, a sum, the choice of its degree | The second generation has other bits. The scratch space is written afresh each time, so no fault carries over. |
| A pair is taken for far by one generation only | Its sources are other numbers |
| A rotation or a mixing is applied wrongly | Huang and Abraham's checksum, as before |
| A kept pair changes, or the wrong one is looked up | Its balance. The witnesses are in another table, which is looked up by itself. |
| A witness changes | The total is not zero |
| A moment, a box or the list of monomials is computed wrongly, or changes in the cache | All are computed twice, and the second time only their checksums are kept. Each use marks its block, and every task that reports a sum or hands on a pair first checks all marked blocks. |
| A rotation changes in the cache | The same marks, and a test of orthogonality |
| A band changes on its way | Its checksum, and then its balances |

Most far pairs are expanded for several patches. Two that agree bit for bit stand witness for all, and the audit makes only the others again. A patch
that used a third, wrong one still fails. At the finest level the audit takes the fingerprints that it found when it went through level 1.

**Still trusted,** besides what [check](check.md) lists:

- The tables of Chebyshev's nodes and of the error bound, like the generator's.
- The arithmetic of the bound itself. A fault there moves no answer.
- That no fault strikes two generations alike, and that a node which has used a damaged moment is not lost between another task's report and its own check.

`tests/multiscale_tampering.rs` flips bits in expansions and in cached moments, spoils sixty expansions one at a time, and damages bands and upper spans.

## In a gang

A near pair stands on all near pairs below it, so a node with a patch at the top would go through all the sites. Instead the node that has a patch
makes the near pairs in the rows above it, as a *band*, and sends them to the nodes whose cells are within five neighbours. Bands only fill what a node keeps.
It makes whatever it lacks, with the same bits, so a loss needs nothing new. Level 1 is not sent: a row takes about as long to make as to receive.

A span used to hold a whole cell of the top level, which would be 262,144 sites at ten million. Now spans come in tiers of two levels.

## How many levels

Levels are added until the coarse matrix has at most 1,200 rows. By my count 2,500 would take as long on one node. But the smaller matrix has a far smaller
inverse (3,300 against 360,000, on a smooth raster with a small nugget), and a gang does not wait for its factor.

## What it costs

CPU time in µs a site, at 100,000 sites, on one thread of a shared Xeon under heavy load. The audit includes that of the finest level.

| | Upper pairs in the patches | Bands | Audit | Coarse matrix and factor | The whole evaluation | Share of the allowed error |
|---|---|---|---|---|---|---|
| medium | 15 | 13 | 7 | 0.1 | 133 | 4% |
| cities | 19 | 13 | 6 | 0.1 | 139 | 6% |
| stations | 10 | 7 | 3 | 0.1 | 74 | 13% |
| smoothness 2.5, all mixed | 42 | 17 | 4 | 0.1 | 237 | 22% |
| sphere | 40 | 38 | 13 | 0.1 | 216 | 3% |

The aim was a fifth of an evaluation, and it is a quarter, or two fifths on the sphere. What is left is the number of expansions. At level 1 a cell
has about 500, for 150 different pairs: patches repeat their halos, and what is handed up is made twice more. The moments take about 3 µs a site in the
plane and 25 in space, once for each basis on each node.

The work for each cell hardly grows with the sites, though the medium case's log-likelihood nears zero and asks for ever more accuracy:

| Sites | Levels | Near pairs for each cell of level 1 | Expansions for each |
|---|---|---|---|
| 200,000 | 4 | 37 | 547 |
| 800,000 | 5 | 40 | 494 |
| 3,200,000 | 6 | 51 | 749 |

800,000 sites took 132 core-seconds and 15.2 GB on one node. A gang of sixteen gave the same factor in 285, with each node's preparing of the dataset.

**Not built.** Moments in longitude and latitude, which would make the sphere's translation as cheap as the plane's but not its fit. A tighter bound on
the transform's rounding. Moments for only the cells that a node works on: every node now keeps them all.
