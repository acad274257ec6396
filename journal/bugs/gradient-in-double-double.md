# The gradient in double-double was far outside its bound

**Found by** the independent testing of the numbers.

**How it showed.** Under a strong trend, or for logarithms, the error was 3,000 times `gradient_error_bound`. The climbing search, once it knew of gradients, reached 66 million times in a minute. With a `scale` the gradient was refused.

**Cause.** The matrix was in double-double, but the data was not. It took the raw values, the mean's basis as it was rounded, logarithms in double, and rounded loadings. `inv(L)` magnifies each such rounding by up to 1e12, and the bound had no term for any. It had no lemma either.

**Fix.** Nothing is rounded to double before it is whitened. `Design::precise_vectors` makes the residual and the basis from the columns as given, and the logarithms, scales and loadings are in double-double too.
Lemma 71 charges what is left, and also the factor's own error and that of placed coordinates, which were not charged.

- The derivatives by a nugget, an effect's variance and a scale are made directly. As differences of whole matrices, that by a slope's variance was lost if its column was in small units.
- The gradient in double had the same gap, on a far smaller scale: `y` of Lemma 22 left out the rounding of the data. It now has it.

**Cost.** None was measured. The derivatives that are made directly save a generation of the matrix or two.

**Tests.** `numbers/a_gradient_in_double_double_is_far_outside_its_bound_under_a_trend` and `numbers/a_gradient_with_a_scale_is_refused_where_double_double_would_answer` in `tests/bugs`, and the climbs on gradients in `tests/test_climb.py`.

**One more find of the search.** An information that is exactly singular could still come with a `gradient_error_bound`, if rounding left it a pivot before its units were restored and none after. The bound is now left out then, as the manual says. `test_a_singular_information_comes_with_no_bound` shows it.
