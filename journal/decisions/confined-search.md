# Confining the search for predictors

> Why a hundred million sites ran out of memory, what was changed, and what stands in the way of a billion.

**Problem.** [A hundred million sites](hundred-million.md#a-hundred-million) failed on 496 machines of 4 GiB. The median node fitted, but 55 were full, and those came in runs.

**How we looked.** A patched build of 2bd36ceb ordered 100,001,412 sites on the rings of `tests/millions.py` on one machine, with made-up values. It then ran the real tasks of single members of 496, and counted their live bytes by kind.
It ran the regressions up to level 3 and the packages, but only planned the product, and had no loans. Each figure is of one run. A whole evaluation of that size [has since passed](hundred-million.md#the-full-size).

## The cause

Inside the ring a block of level 2 or 3 takes 96 to 170 quads of predictors, all within seven hops. At a rim it has neighbours on one side only. It searches along the rim until it has its most quads, twenty hops away.
Its node was sent six or nine hops, so it makes the other cells again from their sites. It keeps all those pairs until its last upper task, since the window that evicts pairs has only levels 0 and 1.

| Member | Thousands of sites held | MB of pairs at levels 2 and 3 | Peak MB | Confined, with the small window: sites; peak MB |
|---|---|---|---|---|
| 20, 101 and 400, inside | 716 to 741 | 320 to 400, on four like them | 1,599 to 1,668 | 1,446 on member 101, up to level 1 |
| 18, at the outer rim | 909 | 1,395 | 2,859 | 503; 1,538 |
| 52, at the inner rim | 1,482 | 1,438 | 3,330 | 761; 1,566 |
| 418, at the inner rim | 2,330 | 2,417 | **5,031** | 831; **1,950** |

Of the 496 members, 55 have eight blocks or more on the inner rim, and they come in runs. That is the count and the pattern of the nodes that filled.

*Wrong guess:* [that the bands' far pairs fetched the sites](../bugs/fullest-node.md), to make moments. They fetch at most 77,000.
The sites that a node holds are also a poor gauge of its memory, since a site takes only about 60 bytes.

## What was changed

| Change | Gain by itself | Cost |
|---|---|---|
| Above 2^21 sites, the search keeps to what is sent, at every shared level | The upper levels of a member at a rim take 1.2 to 1.5 GB, from 2.1 to 3.3. Levels 2 and 3 take 2 s, from 11 to 18. On 2.5 million sites and 12 nodes the fullest has 1,346 MB, from 1,784 | On those 2.5 million the squared norm of `F` rose by 7%, and the bound from 0.41 to 0.59 tolerances. The answer was within 2e-11 of the exact one. Forced on `strong` at 800,000: 6%, and from 0.55 to 0.61 |
| Above 2^22 sites, the window has 128 MB and not 512 | 1,446 MB on a member inside, from 1,680 | It was no slower, but only rings were tried |

The effect does not show at a size that a test can afford. On nine rings of up to 65,536 sites, a confined search made at most 2% fewer upper pairs, and on most it chose the same predictors.

## When a retry lifts the limit

An evaluation that a free search can answer must not be refused, or go to a dearer method, because its search was confined. But a free search is what fills a node.

- *Never to lift it* breaks the first rule. *To lift it at any miss* breaks the second, since a narrow miss is common and a tighter budget mends it.
- **Chosen:** it is lifted if the regressions give up, if they leave over four budgets, or if the next step would be another method or the product by every entry.
  The free search then starts as a first attempt does, and the confined misses do not count against it. A lack of memory, damage or a stuck run lifts nothing.
- The retry is recorded as `Crowded`, and the limit is read off that record. A flag would have changed how an attempt is encoded in the ledger.

A smaller evaluation is now [confined after a shortage](../bugs/towns-fill-a-node.md).

So such an evaluation may check twice as many attempts. A fit does not hand the lifting on, so each of its points that chooses predictors tries a confined search first.
Admission [allows only for a confined search](hundred-million.md#admission).

## What a site still takes

The peak is 8 to 8.4 kB for each site of a node's share, on any node. We put this method's floor at 2.6 kB, and 5 kB seems within reach.

| kB a site, with a share of 200,000 | | When |
|---|---|---|
| The window of level 1, before it was made smaller | 3.0 | early |
| or the pairs of levels 2 to 4, at a rim and confined | 3.0 | next |
| or the vectors, packages, exports and residuals | 2.3 | last |
| Tables over the whole dataset | 1.4 | always |
| Moments, half of them at level 1 | 1.4 | always |
| Rotations, of three times the share | 0.8 | always |
| The factor, and its probes by patch | 0.8, 1.2 | growing; the probes go before the product |
| Bands and branches, which are kept for a repair | 0.6 | to the end |

*Still to do,* with the gains that we estimate:

- To put the far pairs of the upper levels in the window, and forget each level when it is done: 250 to 500 MB in that phase. It would also bound a rim below 2^21 sites.
- To drop the moments and the halo's rotations before the product: 380 MB in the last phase, which is the peak only once the step above is taken. They lie in write-once slots that readers borrow from, and later points use them again.
- To drop the encoded records once they are decoded: 78 MB. But those are the copies that a node relays to others, so it would have to encode them again on demand.
- To page levels 2 and 3, and to list only a node's own subtotals: 140 and 40 MB.

## What stands in the way of a billion rows

They are refused today. These terms grow with the whole dataset, and not with a node's share. Figures with a star were measured, and the others are estimates.

| Term | Where | 100 million on 496 | A billion on 1,000 |
|---|---|---|---|
| Every node decodes all cells from level 2 up, and all grains and boxes | `geometry/src/stored/cells.rs`, `multiscale/src/moments/mod.rs` | 157 MB * | 1.6 GB |
| It also keeps those records encoded, and a relay sends them four times | `geometry/src/stored/records.rs` | 78 MB * | 0.8 GB |
| The graph lists all patches, spans and subtotals | `multiscale/src/classes/mod.rs`, `graph/src/totals.rs` | 44 MB, 0.2 s * | 0.44 GB |
| One node lists the error of every coarse square | `multiscale/src/classes/coarse_inverse.rs` | 1.9 MB | 190 MB |
| Seven levels leave a large coarse matrix | `geometry/src/order/hierarchy.rs` | 6,112 rows * | 61,000 rows, 76 Tflop |
| Its inverse, if that is wanted, is dense and on one node | `multiscale/src/classes/coarse_inverse.rs` | 0.3 GB | 30 GB |
| Its 36 nodes pull from every branch | `multiscale/src/reach.rs` | 390 to 403 peers, where others have 18 to 147 * | all to all |
| Each bucket asks each slice, with one message a page | `geometry/src/stored/buckets.rs` | 3 million fetches, 4 s | 60 million, 40 s |
| One node joins the surveys of the cells | `geometry/src/stored/cells.rs` | 2.5 s * | 25 s |
| One node takes a note from every span | `operator/src/far_field/tolerances.rs` | 24,400 steps, 20 MB | 200 MB |
| A rank's key has 18 bits, and patches use it | `graph/src/order.rs` | 105,910 patches * | it overflows from 248 million sites |

So a billion need more levels, wider keys, and a shuffle with one message for each pair of nodes.
