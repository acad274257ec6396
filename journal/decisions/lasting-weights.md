# Kriging weights that last

> A second weight for the mean lets a fit keep its basis; a tight budget takes the weights for fainter fields; a kept basis is mixed more.

**Problem.** A rough field's basis comes from [kriging weights](layers.md). Weights for another nugget leave an error in few directions, so a fit [made them again](self-checking-predictors.md#kriging-weights)
at two early points in three. On 41 machines such a point took 98 core-seconds, and another 73. Near a log-likelihood of zero it made them at nearly every point.

This design was built twice. The first time (20fe59a3) it went in with two other changes, [lost on fresh paths](../runs/paths-against-2bd36ceb.md), and was taken out with them (1c5fbc81).
The second time each part had a switch, and fixed paths were replayed. [Fewer anchors](fewer-anchors.md) has the other parts, and what all came to.

The machine was loaded up to twice over, so settings were compared by counts. *kflop* are the regressions' flops for each site. The *term* is the probes' share of the tolerance, at equal budgets and probes within a row.
Unless it says otherwise, the data are the 33,000 or 52,000 sites in one window of the benchmark's 800,000, so they have its spacing.

## The second weight

Each cell's fourth smooth variable is the derivative of its weights for the mean, as the noise grows. With the weights themselves that spans those of any model nearby, to first order.
It takes three solves with the factor that is there. No lemma is needed: the rotations stay orthogonal, and Lemma 12 tests that.

| kflop, and the term | Plain | Lasting, from 320 sites | From 448 |
|---|---|---|---|
| `medium`, 131,000 sites, the same point | 364, 0.19 | 403, 0.36 | 402, 0.19 |
| after a drift of 0.5 | 425, a second pass | 470, 0.21 | 467, 0.15 |
| after a drift of 1.3 | not run | 477, 0.41 | 471, 0.37 |
| µs a site for that basis | 7 | 9 | 19 |
| `strong`, the same point | 779, 0.39 | 831, 0.35 | not run |
| the sphere, the same point | 229, 0.77 | 246, 0.36 | not run |

**The patch is larger.** With 320 sites `medium` paid a tenth more flops and twice the term, at every point of a path. We suppose that the fourth variable used to take up what the patch's edge leaves.
The first design missed that, and two thirds of a path are short steps, which need no new basis anyway.

**The limit on the drift grows with the sites.** *Wrong guess:* that stale weights err in a fixed number of directions. Their rank was 213 on 33,000 sites, and 548 on 131,000.
What a drift of 1.3 added to the term fell from 0.055 to 0.033 of the log-likelihood's size, and it goes with about the fourth power of the drift. At 800,000 sites of `medium`, drifts of 0.8 and 0.9 passed with 30 probes, at terms of 0.33 to 0.63.

**Only an anchor changes the kind.** A change with kept predictors was tried first. It shifts the order of each cell's details: that took 15 to 20% more flops, and in two paths of three a second pass.
A first point has plain weights, since many fits have no second. Each time that a fit makes those again counts as half the price of an anchor.
A search by gradients ends too soon to gain, and with next to no nugget the price is 29%, so both keep plain weights.

**New weights are for a model half way back.** These are the bases on a whole path, in a model of four paths each at 800,000 sites, with a limit that did not yet grow with the sites:

| | `medium` | `strong` | the sphere |
|---|---|---|---|
| plain | 37 | 70 | 19 |
| lasting, for the point itself | 7.2 | 21 | 4.8 |
| **half way back to the old ones** | 6.2 | 15.5 | 3.5 |
| towards a running mean of the points, which must be stored | 5.2 | 15.2 | 3.5 |

## Fainter fields

The weights were taken only if the field's details had 0.07 of the noise's variance. That was measured at ordinary budgets, and `strong` crosses it early on its path.

| An anchor of `strong` | Polynomials: kflop, the term | Kriging weights |
|---|---|---|
| nugget 0.078 | 2,221, 0.23 | 1,000, 0.07 |
| smoothness 0.62 | 899, 0.07 | 654, 0.05 |

The first design lowered that limit below a log-likelihood of 1 a site, which took in `cities` at a smoothness of 0.6. There a basis with weights takes 19 µs a site for 3, and a later point at 0.78 took 337 kflop for 261.
That is the likely reason why [those anchors were dearer](../runs/forty-two-machines.md). The limit now falls only below 0.1 a site.

## A kept basis is mixed more

A rough field's blocks were [mixed](wavelet-basis.md) up to a ratio of signal to noise of 0.2. For a fit, too little mixing costs far more than too much.

| kflop, and the term | Up to 0.2 | Up to 1 | Up to 5 |
|---|---|---|---|
| `cities`, smoothness 0.78 | 237, 0.37 | **226, 0.23** | 254, 0.25 |
| that basis at 0.6 | 281, a second pass | **288, 0.58** | 322, 0.55 |
| `cities`, smoothness 0.6 | 277, 0.71 | **262, 0.56** | 304, 0.39 |
| that basis at 0.78 | 316, 0.33 | **261, 0.17** | 288, 0.11 |
| `strong` with weights, an anchor at 800,000 sites | 1,252, 0.20 | **984, 0.08** | not run |
| the sphere with weights (the second is up to 1.5) | **250, 0.24** | 351, 0.17 | not run |
| `medium` with weights (the second is up to 3) | **340, 0.40** | 546, 0.20 | not run |

So the limit is 1 in a basis that a fit keeps. With kriging weights that pays only at a tight budget, since a mixed block has a higher floor.

## A cheaper basis

The moments rotated all sixteen variables of each child, of which four are handed up, and the monomials went through an iterator. Without those a new basis takes 12 µs a site for 15.3.
Each moment is rounded fewer times than Lemma 38 charges.

## What lost

| On `strong` | |
|---|---|
| Weights from 448 or 576 sites, for 320 | No fewer kflop, and 12% fewer. The factor of a patch takes 2.7 and 5.8 times the flops, at every first point. |
| A third of the budget for upper levels, or three times | Flops and the probes' term only trade. |
| Five times the share of the variogram in the derivative | No change. |
