# The gradient by a field that is lost in rounding is of no use (open)

**How it shows.** On 8,000 sites under REML, with a range of 100,000 times their width, the multiscale method and all double differ by 150 standard errors in the gradient, and severalfold in the standard errors.
With a variance of 1e-13 of the nugget they differ by 2 in the gradient. `gradient_error_bound` holds, and is above 1,000 even in all double. The log-likelihood keeps its promise.

**Cause.** What tells such a field's derivatives apart is near the rounding of the matrix's entries.

**Tried.** The [part of the error that is the factor's](bug-reml-gradient-of-a-long-field.md) now cancels, and the whole factor tries again. The rest needs derivatives in double-double, or with their constant part
taken off before they are rounded. There are none yet.

**Test.** `test_a_field_that_is_constant_to_ten_digits_has_a_gradient_of_use` in `tests/test_gradient.py` is expected to fail.

Cost: neither the gradient nor the information can be trusted for such a model. The data show next to nothing of its field.
