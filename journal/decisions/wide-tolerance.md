# A wider tolerance

> Accepting a bound of 9e-9 was built, and taken out again.

**The verdict.** ef7db18d built this, and the commit "Keep the tolerance at 5e-9" removed it. It buys speed by loosening the check, which the project's rules forbid, and its gain was never measured by itself.
It also changed what a test of planted faults exercises: on that test's data the narrowed witness no longer applied (f7d03ac7). The rest of this page describes the design as it was built.

**Problem.** The promise is 1e-8, and a bound had to be within 5e-9. The true error is about a hundredth of the bound. A factor of 1.8 is most of the step from 46 probes to 30, and on a gang every probe travels.

## Who needs the other half

| | Why | So |
|---|---|---|
| A smoothed answer | Its move is added to its bound (Lemma 66). | It keeps 5e-9. |
| The answer that it follows | The move is about that answer's true error. That is large only if it was lowered within its interval (Lemma 8). | With 9e-9 it is lowered by at most 2e-9, as it used to be. |
| A fit that the cluster optimizes | Rescaling keeps the absolute error, and may lower the log-likelihood's size. | It keeps 5e-9. |
| A user's dense reference | It rounds too. That matters for matrices that are nearly singular, which go to the whole factor. | Other methods keep 5e-9, and so do fewer than 20,000 rows, where there is little time to gain. |
| A prediction | Its own bounds follow the budget. | It keeps 5e-9. |

One tolerance of 9e-9 for all would be simpler, but an answer at its limit could then not be smoothed, and finite differences would fail without a word.

The policy plans for the wider tolerance as for a log-likelihood 1.8 times as large. So a fit may change between the two from point to point, and the tuning needs no case for that.
No margin, witness or chance of failure has changed.

## What it gains

The first 22 points of `cities` on 40,000 sites took 44 probes for 52, and 283 kflop a site for 329. That run also had [lasting weights](lasting-weights.md), which few of its points use.

**Not solved.** A field with a smoothness of 1.5 and no nugget is bounded by rounding, mostly the far field's. Its first attempt missed by 2.3, and now misses by 1.16. So it still takes two attempts at many points.
