# Under REML, the gradient by a field of very long range was far off

**How it showed.** With a second field whose range was thirty times the sites' width, the gradient was off by 10 standard errors by the multiscale method, and by 23 by the whole factor. Its bound said so, but was above 1,000.
Eight fits of that case and another were held against fits in all double. None ended more than 0.001 lower.
On 8,000 sites the multiscale method's standard errors were wrong too, and no bound said so: a third of the right ones at ten times the width, and a two-hundredth at forty times.
Found by the [checks of the numbers](../runs/checks-of-the-numbers.md).

**Cause.** Such a field's derivative is nearly a constant, which REML takes out again. So the gradient is a small difference of a trace and a form, both huge.

- The trace took the approximate inverse `UU'`, whereas the mean's basis was orthonormal under a corrected one. The correction did not cancel.
- The information took the mean out of its probes and landmarks by way of `Sigma X`, which is only as good as the factor. What was left of the mean was magnified.
- The whole factor takes its trace from an inverse by tiles, whose own errors do not cancel either.

**Fix.** For the gradient under REML, the mean is now fitted with `UU'` too. That brought the multiscale method to 0.001, which is the reference's own error. The whole factor tries once more, with a smaller budget, if the bound under REML
is above 0.3 standard errors plus a hundredth of the gradient's length. That brought it to 0.001 as well.
The information now takes the mean's own terms, and those standard errors are within 6%. At first the node with the verdict read those terms at every landmark, and so fetched all the sites, which `tests/test_domains.py` caught.

The multiscale method's bound does not yet count on the cancelling. It holds, but can be above 100,000 for such a model. Far longer ranges [have no standard errors](derivatives-below-rounding.md).

**Test.** `test_the_gradient_by_a_nearly_constant_field_is_sharp` and `test_the_multiscale_method_keeps_the_mean_out_of_the_information` in `tests/test_gradient.py`.

Cost: the whole factor takes two attempts for such a model, and the second may be in all double, with the memory that this needs. The check's sums have one more small matrix, and a retry has one more reason.
Gradients under REML have other last digits.
