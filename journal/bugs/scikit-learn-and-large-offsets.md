# The regressor left out a covariate with a large offset

**Found** independently, by a review of the clients.

**How it showed.** Unix times over a quarter of an hour were called constant, and predictions lacked their trend.

**Cause.** What the earlier terms left of a column was compared with its size.

**Fix.** It is compared with its variation. One that varies by under 1e-8 of its size is then refused by the cluster, with the advice to centre it.

**Test.** `tests/bugs/clients/scikit_learn_leaves_out_a_covariate_with_a_large_offset.py`.
