# Cheaper derivatives

> An adjoint pass at the finest level; the expansions' errors in the bound; CO2 with days.

**Problem.** An evaluation with a gradient was to cost a third of ff42fc08's, and all its derivatives at most 15 µs a site. The traces of two derivatives took about 25 alone:
10 at the finest level, 12 at level 1, and the rest above. The errors of their expansions were in no bound.

**Both aims were missed.** With the new far field and expansions, `bench/paths.py --gradient --sites 40000 --points 3 uniform cities sphere` was 1.5 times cheaper than at ff42fc08 with the seed 73101, and 1.7 times with 73102.
The traces now take about 16 in the plane, and the far field's forms as much again. Unless it says otherwise, a figure is a single run on one thread of a Zen 5 machine with two or three runnable threads
for each core. Such times scatter by a third.

## The finest level by an adjoint pass

A patch adds up `UU'` between each two blocks, rotates it back to the sites, and takes its inner product with each derivative's entries (`multiscale/src/adjoint.rs`). It goes through the earlier blocks in turn, so that it holds the sums of about
twenty pairs of blocks, where a whole patch's would take 20 MB. No entry is stored or looked up.

| Traces and bands of two derivatives, µs a site at 65,536 sites, in two runs | medium | cities | `drawn-58213-0` | `drawn-58213-6`, a sphere |
|---|---|---|---|---|
| before | 23, 34 | 34, 42 | 24, 27 | 58, 62 |
| with the adjoint pass | 17, 23 | 24, 33 | 15, 24 | 62, 59 |
| and an error of 1, or of 4, allowed in a trace | 18, 20 | 21, 24 | 15, 19 | 54, 51 |
| and one of 100 (not kept) | 16, 20 | 18, 23 | 16, 18 | 49, 57 |

The pass takes 4.9 on medium sites: 1.6 for entries, 1.2 for `UU'`, 0.8 to rotate back and 0.4 for the inner products. Where blocks are mixed it takes 8, since one mixed quad needs all 4,096 entries between two blocks.
Its roofline is about 2.5. Each patch repeats the pairs round its edge.

## The expansions' errors

They are now weighed as the covariance's are, and are in the gradient's bound (Lemma 41). That costs about 0.5 µs. Allowing 4 adds 0.002 to 0.017 standard errors to the bound, and allowing 100 adds up to 0.1.

*Wrong guess:* that a tolerance a thousand times wider would halve the upper levels. It halves the bands. But an expansion's time is then all in planning, sampling and storing it.
*Wrong guess:* that the bound would be near the truth. With 100 allowed, the gradient moved by under 1e-8 standard errors. So a far cruder way would do, if its error could be bounded.

## Memory

A matrix's upper pairs stayed through the finest regressions, and a derivative's to the end. They are now freed after their last reader (37d122e6). A first gradient of 800,000 sites in cities, on four threads, peaked at 6.1 GB before and at 5.4 after.
The second program also had the far field's smaller moments, but most of the difference was there before the far field began. **The aim was 4 GiB.** The derivatives now add 0.14 GB to the peak. The rest is a plain evaluation's, of which the factor is only 1.0.
The vectors that are held by patch are the next thing to remove: the probes in each patch's tile, and their products.

Roads with the seed 58213 took 914 MB with gradients, against 707 at ff42fc08. Without gradients they took 872 against 639, so that is not the derivatives' doing either.

## CO2 with days

The fit of 51,237 rows took 179 and 189 core-seconds after the adjoint pass, and 156 and 163 after these. GPBoost takes 92.

- **The variance's derivative under known noise** is the matrix less its noise, which is diagonal (6e4f6e07). That saves one generated derivative, and with it about 4 s of traces and 3 s of forms in each gradient, by the times of the others.
  It is still generated if the usual noise is over 10,000 times the variance.
- **A directed derivative is looked up once** (7d2e6df6). The traces by the range and by the time range took 6.7 and 5.6 s, and now 5.4 and 4.5.
- **The warm start's boxes ignored the fourth axis,** so blocks on the far side of the globe were among the sixteen that it searched. It now has all axes, and searches 64 blocks in space (9c80c98e). The start was 4.1 below the peak, and is now 0.09.
  That is still too far for a last step, so it saves no evaluation here.
- *Lost:* twice the neighbours in the last pass ("Try twice the neighbours in the last pass with four axes"). The start was then 0.13 below.

With four coordinates there is no expansion and no far field. A plain evaluation takes 25 to 30 core-seconds, and the fit has three. So no work on derivatives alone can reach 92.

## Not built

All these figures are estimates.

- **An adjoint pass at every level.** The patch that has a pair's earlier block reads its neighbours' weights, adds what the level above hands down, expands the far pairs, and hands the near ones down. Level 1 then shares the finest level's entries,
  and derivatives need no store and no band. Two would take about 8, or 12 in mixed blocks. This is the only design that I found which could meet the aim. It needs the moments to twice a regression's reach, and another way for sites without expansions.
- **Traces from shorter regressions.** With half the predictors the true error is of second order, and tiny. But the only bound is `‖F‖`, which grows twentyfold, and REML needs the very inverse that fitted the mean.
- **The probes for a remainder.** Their error is 0.15 standard errors times the remainder's share of `B`. Along the ridge that share is 1 for every matrix whose trace is known for nothing.
- **Sampling blocks or pairs.** The allowed error does not grow with the sites, and the sample's does.
- **Fifteen probes on one side of the forms.** The information would be withheld at three times the present rank.
- **A rough first point.** A sixteenth of the matrix widens the tolerance twentyfold, and keeps the promise. At 800,000 sites that would save about 30 core-seconds. But the second point would have to choose its own predictors, for about 28.
- **A longer last step.** The first point of 800,000 sites in cities was 0.05 below the peak, and the second then needed no gradient. From further away, [such steps use up the tolerance](whole-fits.md#not-built).
