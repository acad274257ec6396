# The far field gave a weak field an information that was far too large

**How it showed.** With `variance2` at 1e-6 of the sill, its information was up to 7,500 times the exact one. A single field far below its nugget had the same fault.

**Cause.** A derivative's tolerances were 1,000 and 100 times those of the covariance, however small its entries were. And the derivative by the variance is
worked out from the covariance's own product, whose tolerances go by the diagonal, nugget included.

**Fix.** A derivative's tolerances shrink with its *swing*, once that is below 0.1: how much its entries vary over the distances that occur. Where a derivative
comes from the covariance itself, that gets the tighter of the two tolerances.

**Test.** `tests/bugs/numbers/the_far_field_gives_a_weak_field_a_wrong_information.py`, and
`test_the_far_field_keeps_the_information_of_a_small_derivative` in `tests/test_gradient.py`.

Cost: none for an ordinary field. A weak field's gradient takes about as long as an ordinary one's, where it took less.
