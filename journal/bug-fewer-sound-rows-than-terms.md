# A mean is refused if it has more terms than there are sound rows (open)

**How it shows.** One row has a known noise of 0.1, and all others have 1e40 and values to match. A mean with an intercept and a covariate is refused as `inaccurate`. With 1e14 it is answered. No answer is wrong.

**Cause.** One combination of the coefficients then rests on the flagged rows alone. The mean's Gram matrix under `inv(Sigma)` has a condition number near 1e40, and is factored in double.

**Tried.** The mean's first fit [now trusts](bug-large-known-noise.md) as few rows as the mean has terms, which mended two rows for two terms, and one for one. Fewer would need a basis of the terms that is orthonormal under
the rows' weights, and REML's constant to match. That was not tried.

**Test.** The case with one sound row of `test_a_mean_is_fitted_where_all_but_a_few_rows_are_flagged` in `tests/test_unequal_noise.py` is expected to fail.

Cost: such a mean must drop terms, or the flagged rows must have a smaller noise.
