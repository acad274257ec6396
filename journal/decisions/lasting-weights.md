# Kriging weights that last

> A second weight for the mean lets a fit keep its basis; a tight budget takes the weights for fainter fields. Built, and mostly taken out again.

**Taken out again.** 20fe59a3 built the second weight and the limit for fainter fields. Against 2bd36ceb, fresh paths on one node [gained nothing, and four layouts needed 1.5 to 2 times the memory](../runs/paths-against-2bd36ceb.md).
On [separate machines](../runs/forty-two-machines.md) `strong` waited 45% less, but anchors of `cities` took 1.7 times the work, and `medium` needed a second attempt.
The three changes were tuned together on four cases, and with a tolerance of 9e-9 that did not stay. Which of them does the harm was not isolated, so the commit "Keep the former choice of anchors, weights and probes" removed all three.
The cheaper basis stays. The rest of this page describes the design as it was built.

**Problem.** A rough field's basis comes from [kriging weights](layers.md). Weights for another nugget leave an error in few directions, so a fit [made them again](self-checking-predictors.md#kriging-weights)
at nearly every point, for a tenth to a quarter of its time. Near a log-likelihood of zero it did so at every point.

The machine was loaded up to twice over, so settings were compared by counts. *kflop* are the regressions' flops for each site. The data are the 40,000 sites nearest to one place
of the benchmark's 800,000, so they have its spacing and its log-likelihood a site.

## The second weight

Each cell's fourth smooth variable is now the derivative of its weights for the mean, as the noise grows. With the weights themselves that spans those of any model nearby, to first order.
No lemma is needed: the rotations stay orthogonal, and Lemma 12 tests that.

| An anchor, and then a long step on its basis | Anchor: kflop | After the step: rank of `F²` | Passes |
|---|---|---|---|
| `strong`, drift 0.6, as before | 1,431 | 62 | 2 |
| with the second weight | 1,636 | 220 | 1 |
| `medium`, drift 1, as before | 542 | 106 | 2 |
| with the second weight | 626 | 1,200 | 1 |
| no nugget, drift 0.35, as before | 644 | 205 | 1 |
| with the second weight | 828 | 1,783 | 1 |

So a basis is kept up to a drift of 0.8, whatever the budget. The price is about 15% more flops at one point, since a smooth variable is given up. So a basis that no fit will keep does without.
So does a model with next to no nugget, where the price is 29% and only the smoothness moves the weights.

A first version factored each patch a second time, with three times the noise. The derivative takes three solves with the factor that is there.

A quad's number means something else in this basis. So the hash by which an evaluation knows its fit's experience now has an *edition*, and builds of two editions learn nothing from each other.

## Fainter fields

The weights were taken only if the field's details had 0.07 of the noise's variance. That was measured at ordinary budgets, and `strong` crosses it early on its path. The limit now shrinks with the log-likelihood's size.

| An anchor of `strong` | Polynomials: kflop, the probes' term | Kriging weights |
|---|---|---|
| nugget 0.078 | 2,221, 0.23 | 1,000, 0.07 |
| smoothness 0.62 | 899, 0.07 | 654, 0.05 |

## A cheaper basis

The moments rotated all sixteen variables of each child, of which four are handed up, and the monomials went through an iterator. Without those a new basis takes 12 µs a site for 15.3.
Each moment is rounded fewer times than Lemma 38 charges.

## What lost

| On `strong` | |
|---|---|
| Weights from 448 or 576 sites, for 320 | No fewer kflop, and 12% fewer. The factor of a patch takes 2.7 and 5.8 times the flops, at every first point. |
| Mixing up to three or ten times the signal | 28% fewer kflop at an anchor and fewer probes after it, but no less time, since mixed pairs are dearer. |
| A third of the budget for upper levels, or three times | Flops and the probes' term only trade. |
| Five times the share of the variogram in the derivative | No change. |
