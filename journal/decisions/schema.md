# What defines a model is resolved once

> The centre, the step and the labels are resolved once: three wrong answers and their siblings.

**Problem.** The error bound vouches for the matrix that it is given. Three wrong answers lay on the way to that matrix:

| Symptom | What was derived a second time |
|---|---|
| One new site just outside the data changed other sites' means from -0.55, 0.50 to 0.50, 0.00, under a bound of 6e-11 | the step between replicates, from the extent of the data *and* the new sites |
| An anisotropic log-likelihood in `lon,lat` depended on the order of the rows, by up to 8% | the centre, from a floating-point sum; and again for each fold |
| `--time day --noise time` read the days as the noise | the cluster's name for a column, chosen without regard to the others |

Our tests had missed them because they drew new sites from among the data, and random layouts, which have no ties.

**What is done.** There are three layers, and each resolves its part in one place.

- `Schema` (`geometry/src/marks`) holds the centre, the extent and the labels. It is made when a dataset is read. Selections of rows and new
  sites share it through an `Arc`, so they cannot have another. The extent that includes the new sites is kept apart, and only bounds rounding.
- `Marks` is what a request says: the columns and the centre. Opening a fit fills in the centre, and the ledger keeps it. The shell, Python and R
  send it with every fold and map. Python has no fit when `Model.validate` is called, so it asks `GET /v1/datasets/ID/centre`.
- The shell names all its columns in one pass (`name_apart`), and stores how it read the file with the fit, on the cluster.

The step and the numbers of the labels are not saved. They change no covariance, provided that the data and the new sites agree on them.

## The centre

| Option | Why, or why not |
|---|---|
| the middle of the bounding box | free of order, but one outlier moves it, and every saved fit would change its meaning |
| the mean direction, not rounded | no ties, but again every saved fit changes |
| **the mean direction from an integer sum, rounded as before** | saved fits keep their meaning, unless they lay on a tie |
| the same formula in each client | three copies that must agree on ties |

These were decided by argument. An exact sum is not enough: a grid from 5 to 10 degrees has the mean 7.5 up to the rounding of its sines, so the
last bit would still choose between 7 and 8. The angle is rounded to a millionth of a degree first, which makes the tie exact. A cap round a pole
had the same fault in its longitude, which is now 0.

A mean of unit vectors shorter than 1e-6 is refused. A limit such as 0.01 would also catch nearly global data, where the angle means little. But those
fits were well defined, and must still open. So the centre is printed with the estimates instead.

## New sites far from the data

Keeping the data's step is not enough. Replicates are stacked along the axis of time or height, so a forecast far enough ahead lands on the
next replicate. The old, widened step was meant to prevent just that.

| Option | Why, or why not |
|---|---|
| place the data again, with a step wide enough for the new sites | each request would need a new order and basis, and one site at 1e45 would spoil the bound for all |
| one huge step | its rounding is charged to every entry |
| **set such sites aside along the first axis** | the step is now over twice the size plus three reaches, so a site beyond its layer is independent of all the data |

That gives every mean and variance. Joint draws also need the covariances among new sites, and those would be lost for a pair across the edge of a
layer, which is at least 128 ranges from the data. Such a request is refused. A far site used to widen the charge for rounding too. It is now capped,
since only a site within reach of the data has a covariance to get wrong.

## Siblings

We then read every place that computes something from a set of rows, and asked whether it could meet a subset or a superset.

| Where | What went wrong | Now |
|---|---|---|
| folds, in all three clients | a fold that held a whole replicate was refused | `new_replicates` allows it. Elsewhere an unknown label is still an error, since it is usually a mistake |
| folds and new sites; R | labels went through doubles or 15 digits, so serial numbers merged | the shell and R number them first; the cluster refuses one from 2^53 on |
| `--fit` on a fit fetched from the cluster | the replicates and the noise were dropped in silence | the fit shows them |
| `--fit` on another file | a further column `z` made the model three-dimensional | the coordinates are saved |
| Python's `load` | Parquet made a factor with numbered levels numeric | its levels are saved, and an older file that has lost them is refused |
| formulas; R's `time` and `coords` | `I(x - mean(x))` was centred again on the new sites, as `lm` does | refused, if the term differs on the first or last two rows alone. That is a test, not a proof |
| times in Python and R | if the data had dates, numbers at new sites were read as days since its first date, or since 1970 | refused |

A map's regressions depend on which new sites are grouped, so further sites still move an answer, but only within its bound. With 12,000 rows and 1,500 new sites,
200 more at up to 1e45 moved the means by at most 8e-6 under bounds of 6e-4, and the variances by 4e-4 under bounds of 2e-3.

The mean's orthonormal basis, the factors' levels, `scale()` and `poly()` were already kept from the data.
The tests are in `tests/test_schema.py`, `tests/clients/test_python_schema.py` and R's `test-marks.R`.
