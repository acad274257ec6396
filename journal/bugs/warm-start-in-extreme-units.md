# A fit in extreme units had a bad start

**How it showed.** With known noise and values near 1e47, a fit started at a range of 63,000 in place of 0.23. It ended 49 below the maximum, and said that it had not converged. Near 1e-44 one took 14 evaluations and not 4.
Values near 1e-300 were refused as all zero. Found by the [checks of the numbers](../runs/checks-of-the-numbers.md).

**Cause.** The warm start worked in the user's units. Tiles drop numbers below 5e-91, and its derivatives or covariances were that small. The squares of values near 1e-300 underflow.

**Fix.** The warm start scales the values and the model by a power of two, if the variance is beyond about 1e19 either way. Values whose squares underflow are refused with the advice to rescale them, since no variance
that is allowed would suit them.

**Test.** `test_a_fit_with_known_noise_does_not_depend_on_the_units` in `tests/test_unequal_noise.py`.

Cost: none.
