# Leave-one-out's `inf` was silent for a fill value in a covariate

**How it showed.** Found by a tester of the numbers. A row whose covariate was 1e14 or more times the others' got [`inf` in place of a huge variance](huge-variance-left-out.md), without the warning.

**Cause.** The warning asked the mean's orthonormal basis whether the other rows determine every coefficient. Beside such an entry, the basis has lost them in rounding.

**Fix** (`far_out` in `covariance/src/mean.rs`). If an entry is a million times the rest of its column, the columns as given are tested for collinearity without its row.

**Test.** `tests/bugs/numbers/a_fill_value_in_a_covariate_is_left_out_in_silence.py`.

Cost: two passes over each covariate. With such a row, the basis is made twice.
