# What one evaluation hands on to the next

> What one evaluation of a fit hands on to the next.

**Problem.** A fit evaluates tens of nearby points, and each began as if it were the first. Its budget assumed how the factor's error would be spread. A
dataset on which that assumption failed took the same second pass, or the same failed attempts, at every point.

All times are processor seconds on a shared and very busy AMD machine, on one thread. The same work varied by a quarter from run to run.

What is handed on, and who chooses from it, has since [changed](whole-paths.md).

## How much there was to gain

*Wrong guess:* that a typical bound was a fifth of the tolerance, so that the budget could be five times as large. That holds only where noise dominates, and there
the regressions are nearly at their smallest already. We took one point on the path of each of twelve drawn cases of 50,000 sites. The check's first pass used 0.2 to 0.9
of the tolerance in seven, and 1.07 to 9 in five.

So we varied each setting alone:

| Setting | What it did to the time | What it did to the bound |
|---|---|---|
| four times the budget | the regressions took 0.4 to 0.67 times as long | the probes' term grew 2.7 to 4.9 times |
| 126 probes in place of 62, with 2.5 times the budget | a rough field on roads went from 16.4 s to 11.1; a noisy one from 3.1 to 3.6 | about the same |
| 254 probes | slower than 126 in four cheap cases of four | about the same |
| 30 probes in place of 62, at the same budget | a noisy field went from 2.9 s to 2.3 | it grew from 0.21 of the tolerance to 0.77 |
| expansions 300 times as rough | a noisy field went from 2.9 s to 2.3 | their terms grew from nothing to 0.18; on swaths, to 12 |
| the far field 30 times as rough | its product took about a sixth less, which is 3% of the whole | its terms grew from 0.1 to between 1.8 and 6 |

No setting is right for all cases, but the check's own terms say which is right for this one. The far field is the exception. Its share of the tolerance hardly
matters to its cost, so it keeps the share that it had.

## The design

An answer carries an `Experience`, which the ledger saves with it. Whoever submits the next point reads the fit's latest answer, and puts its advice in the
first attempt. The advice is relative to the pilot's guess, so it still holds when the log-likelihood changes in size.

- **The budget and the probes** are the pair that is cheapest by a small model: the regressions' flops, which are counted, and a price for each vector. That price
  grows with the sites, since a wide gang must send its vectors. Nothing is timed, so the advice has the same bits on any gang.
- **The expansions** are loosened until they take 0.08 of the tolerance. A derivative's are not, since nothing measures their error.
- **A detour** is a dearer way that the last evaluation needed: the product by every entry, or the whole factor. The next one takes it at once. That holds only near the point that needed it, and at most seven times in a row. Then the usual way is tried again.
- **Further memory** that the last evaluation needed is asked for again, a little less each time.
- **A tuned attempt that fails** is followed by the usual first attempt. So bad advice costs one attempt, and never leads to a dearer method. More probes are not added to
  the demand for memory, so they cannot get an evaluation refused. If an attempt with them runs out of memory, the fit does without them from then on.

The probes' seed now depends on the advice too. Otherwise a fit that came back to a point could use advice that stemmed from that point's own probes, and the
check's margins hold only for a factor that is independent of them.

**What it costs.** The last digits of an answer depend on the earlier points of its fit. The same points in the same order give the same bits, and so does a point that is
asked for twice in a row. Below 20,000 sites nothing is learnt, since there is little to gain.

| Other ways | Why not |
|---|---|
| Each node remembers | An answer's bits would depend on the gang, and an heir could not make a lost node's tiles again. |
| The ledger hands over the latest advice when a run starts | Points that wait in a long queue would learn too. But the bits would depend on timing, and the ledger's format would change. Not built. |

So the points of one batch all learn from the last answer before it, and a fit's first batch learns nothing.

## What it came to

Alone, this gains little on a typical path: the budget stayed within 0.7 to 2 times the usual. It removes second passes that would recur, and gives dear cases more probes.
Its larger use is to steer [the pruning of kept predictors](kept-predictors.md), and that page has the times of both together.
