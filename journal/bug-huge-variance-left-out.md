# Leave-one-out gives an infinite variance in place of a huge one

**This is still open.** It is no longer silent.

**How it showed.** Found by a tester of the numbers, in 18 of 210 small datasets with flagged rows. A row is the only sound one that bears on a coefficient, and the others have a known noise of 1e10 times the sill or more.
Left out, it has a variance of 1e8 times the sill or more. It got `inf` and no prediction, like a row that alone determines a coefficient, and there was no warning.

**Cause.** The row's precision is that for a known mean, less what estimating the mean takes off (`Judge::left_out`). The two agree to eight digits or more, and the bounds on their errors are wider than the difference.
Infinity is then the only variance that is surely not too small.

**What was done.** The prediction warns of infinite variances at rows whose leverage is below 1, for which the exact one is finite. It says to drop the row and predict at its site, which gives the number.
A stored dataset has no such warning, as no node holds all of its design. It has no known noise either.

**What was not tried.** A number needs a sum of squares in place of that difference: the row's unit vector less its regression on the mean's terms, formed before it is whitened. That is one more solve for each such row, after the map is known.

**Tests.** `test_an_infinite_variance_in_place_of_a_huge_one_is_announced` in `tests/test_maps.py`, and the one after it, which is expected to fail.

Cost: one pass over the design for each pair of its terms, if some variance is infinite.
