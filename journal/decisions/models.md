# Richer models

> Richer models, by placing the sites and leaving the numerics alone.

**Problem.** Cholla had one isotropic Matérn. Air-quality data needs known error variances, replicates, two scales, anisotropy and time.
Nearly every part of the numerics relied on two facts: an entry is a function of Euclidean distance, and the diagonal is constant. That
includes the vector kernels, the orders, the wavelet basis, both far fields, and the proofs behind the bound.

**What is done.** The first fact is kept true by moving the sites. A model gives a `Metric`, and the rows are *placed* by it before anything
else sees them. The second fact is given up: sites carry their known noise, and the check is told the least and the largest diagonal.

| Model | How | Not chosen, and why |
|---|---|---|
| anisotropy, time | a linear map of the sites, in double-double | A metric inside the kernels: cells would be long and thin under it, and every box distance would need it too |
| replicates | each is shifted along the third axis, beyond the covariance's reach | One evaluation for each: 365 days would be 365 graphs, and they share the mean's coefficients |
| nested | the two fields' tables are added, piece by piece | Two look-ups for each entry, which doubles the cost of generating |
| known noise | added where the nugget is | Scaling rows to a constant diagonal, after which entries are no function of distance |

These were decided by argument. None of the alternatives was built. [Unequal noise](unequal-noise.md) later needed a scaled basis, and no longer charges the largest diagonal entry.

A placement has its own order, basis and tree. A fit with anisotropy or time therefore makes them anew for each evaluation, and a node keeps the last two.

## What each term of the bound becomes

- **The eigenvalue floor** is the nugget plus the least known noise. The matrix is scaled by its largest diagonal entry, which is rounded once more.
- **The map's rounding.** No distance is off by more than 2^-95 of the largest coordinate, plus 2^-101 of the largest shift. Equal sites stay equal.
  An entry is charged that times the covariance's steepest slope beyond the least distance between different sites. For the Matérn that slope is at
  most `max(1, r^(2 nu - 1))`. The charge stays when entries are made in double-double.
- **Frames** of the far field were drawn round rounded coordinates. They are now widened by the largest remainder, and Lagrange weights include it.
- **A sum of tables** rounds each constant again, and packs the cubic and quartic terms again. With the `p_k` of [rounding.md](rounding.md), no
  term changes by more than `2 p_k` roundoffs, and the `p_k` add up to 1. The Gaussian weights of the fields add. The sharper bound from the branch cut is not used.
- **Derivatives by the metric** are no function of distance. Each Gaussian `exp(-rate s)` gets a factor `rate q(g)`, where `q` is a quadratic form in
  the gap `g`, and is at most `s`. On a Bernstein ellipse `|q| <= Re s + 2 b^2`, for an imaginary part `b`. So the far field's table of errors has a second
  version with that factor. In 1,016 drawn pairs of boxes, a fifth of them for the nested covariance itself, the error was at most 0.17 of the bound.
- **Four dimensions** (time on the sphere or in space) have no far field. The sphere is turned so that its fourth coordinate is the height at the data's
  centre, which is small for a region. Orders ignore it. Entries come from a slower loop that does not.

## The search

The likelihood of one multiple of the matrix gives that of all, and the optimizer relies on that. Known noise is not scaled, so with it the variance is
searched like any other parameter, and an evaluation near zero cannot be moved aside. The ratio and the angle are searched as
`-ln(ratio) (cos 2 angle, sin 2 angle)`, since an angle means nothing where the ratio is 1. The range is searched as the geometric mean of the two.

In 24 simulated anisotropic datasets of 2,500 sites, every fit converged in one or two evaluations. The misses in the angle had a standard deviation of
0.87 standard errors, and those in the range 1.08, with a mean of -0.63.

## Measured

`tests/test_models.py` drew 100 cases for each of the five models, each of the ten pairs, and all five together. They had 150 to 450 rows, on five
layouts. The reference is the formula itself in long double. No error was over 0.18 of its bound for a log-likelihood, 0.14 for a gradient, or 0.50 for a
prediction. That run was before the changes of the next section, and before the far field took derivatives by the metric. Those are tested at 5,000 rows against all double.

The plain Matérn gives the same bits as before, in the same time: 5.2 processor seconds at 50,000 sites, three runs each.
`bench/models.py` gives these processor seconds at 150,000 sites. Each is one run on a crowded machine, with data drawn from its own model.

| Model | Log-likelihood | With the gradient |
|---|---|---|
| plain | 26 | 50 |
| known noise | 19 | |
| anisotropic | 20 | 106 |
| 10 replicates | 21 | |
| nested, with a second field six times as long and of smoothness 1.5 | **282**, in two attempts | |

A fit of `pm10_germany` in space and time (23,230 rows) took 3 evaluations and 26 processor seconds.
One of `co2_airs` with its `value_sd` (209,631 rows) took 4 evaluations and 517.

## What failed

**Replicates broke the multiscale method, twice.** We guessed that distant replicates would behave as distant cities do. But cells are cut by count, so
some have sites of two replicates, and the box round such a cell is near nothing. At 30,000 sites `|F|^2` was 17 against a budget of 3e-4, and the whole factor
answered. Now a cell has a box for each replicate when neighbours are sought, and `|F|^2` is 1.8e-4. At 150,000 sites it still gave way, after 108 seconds.
A cut through a replicate was made across `x`, which can leave a sliver of a few sites along a whole edge. Cutting off a corner instead gives the 21 seconds above.

**The first charge for the map's rounding** was the closest pair's relative error, for every entry. Two longitudes 0.3 and 0.1 + 0.2 then had a
well-conditioned model refused. The slope is the true bound.

**Nested fields are still slow**, about ten times the plain model where 2.5 was the aim. The entries cost no more. But with a long second field `F` has an
effective rank near 5, where the plain model's is 43, and it hardly shrinks with the budget: 3.5e-4 and then 2.1e-4 at 30,000 sites, for budgets of 1e-4 and 1.4e-5.
Counting the short field as noise when blocks are mixed made those 2.2e-4 and 0.9e-4, so that the second attempt passed where the whole factor had been needed.
Our guess, not tested, is that each block misses a little of what distant sites say about the long field, and that these misses add up coherently.
A few predictors that span the whole domain would then be the cure.
