# Leave-one-out gave an infinite variance in place of a huge one

**How it showed.** Found by a tester of the numbers, in 18 of 210 small datasets with flagged rows. A row is the only sound one that bears on a coefficient, and the others have a known noise of 1e10 times the sill or more.
Left out, it has a variance of 1e8 times the sill or more. It got `inf` and no prediction, like a row that alone determines a coefficient, and there was no warning.

**Cause.** The row's precision is that for a known mean, less what estimating the mean takes off (`Judge::left_out`). The two agree to eight digits or more, and the bounds on their errors are wider than the difference.
Infinity is then the only variance that is surely not too small.

**Fix** (`queries/map/lone.rs`). Beside such noise the field hardly counts, so no solve is needed. The row is predicted by least squares from the others, weighted by their noises, in double-double.
That gives a lower and an upper bound on the exact variance, and so a bound on the mean. They are used if they are within 0.5% of each other.

Any other infinite variance has a warning, if the exact one is finite. That test went by a leverage below 1 - 1e-12, and so was silent for a covariate of 1e7 among others near 1. It now sums the rest of the row's line of the hat matrix, which does not cancel.

**The other corners.** These still got `inf` and the warning, which says to drop the row and predict at its site. The cluster now [does that itself](../decisions/hold-outs.md), up to five million rows:

- A row whose covariate is far beyond the others'. The field does count there, so it needs a solve for the row's unit vector less its regression on the terms.
- A noise over about 1e21 times the rest, where one rounding of the mean's basis matters.
- Data with a row that has no noise at all, or whose rows times the square of the terms are over 2e8.

A stored dataset, from 80,000 sites, at first had no such warning, as no node holds all of its design. That was found by a check of the documents. Now every infinite variance has it there, with the words
"unless such a row alone determines it", since the two kinds cannot be told apart (`test_so_it_is_in_a_stored_dataset`).

Once known noise was read by chunk, a lone row of such a dataset got the warning too, where it had had its variance. The two passes are now surveys: each piece fits its own rows, and the fits are joined by rotating in the rows of `R`.
A survey may wait for the network, so they moved from the verdict into the task that collects the map (`test_a_stored_dataset_has_such_variances_too`). Starting again with all rows on every node would have been less code, but would turn a warning into `too_large`.

**Tests.** `test_a_row_that_all_but_alone_fixes_a_coefficient_has_its_variance` in `tests/test_maps.py`, and the four after it. `test_every_finite_variance_is_given` has the four corners.

Cost: a few passes over the design in double-double, if some variance is infinite. A map has one bound for all its means and one for all its variances, so such a row widens both.
