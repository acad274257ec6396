# The far field gave a weak field an information that was far too large

**How it showed.** With `variance2` at 1e-6 of the sill, its information was up to 7,500 times the exact one. A single field far below its nugget had the same fault.
Found by the audit of 04f2766.

**Cause.** A derivative's tolerances were 1,000 and 100 times those of the covariance, however small its entries were. And the derivative by the variance is
worked out from the covariance's own product, whose tolerances go by the diagonal, nugget included.

**Fix.** A derivative's tolerances shrink with its *swing*, once that is below 0.1: how much its entries vary over the distances that occur. Where a derivative
comes from the covariance itself, that gets the tighter of the two tolerances.

**Test.** `tests/bugs/numbers/the_far_field_gives_a_weak_field_a_wrong_information.py`, and
`test_the_far_field_keeps_the_information_of_a_small_derivative` in `tests/test_gradient.py`.

**The same cause again.** In a drawn case under REML, a second field had thirty times the sites' width as its range, and a standard error was 87% off. Such a field's derivatives are nearly alike, and what tells them apart
is far below their swing. So the factors of 1,000 and 100 now shrink with the swing too, until a derivative is held as closely, for its size, as the covariance. That case is now 1% off
(`test_the_far_field_tells_apart_the_derivatives_of_a_nearly_constant_field`).

That case's gradient was far off too, for [another reason](reml-gradient-of-a-long-field.md).

Cost: none for an ordinary field. The gradient of a weak field, or of one with a very long range, has tighter tolerances and takes longer.
