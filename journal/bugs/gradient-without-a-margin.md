# A gradient on few sites missed its aim

**How it showed.** Found by a developer who ran `tests/test_gradient.py` with seed 7 and 160 cases. Far from the maximum, one gradient by the multiscale method was 0.017 standard errors off, where the test allows 0.016.
Its bound was 0.16, so the documented promise held.

**Cause.** The budget aimed at the very 0.01 standard errors that the test asks for, and the real error scatters round its aim.

**Fix.** On up to 1,200 sites, where a better factor costs little, the aim is a quarter of that. The case is now 0.001 off. On more sites the aim is as it was, and only the bound is promised.

**Test.** `test_the_gradient_on_few_sites_has_a_margin`. The 160 cases pass as they are.

A tester of the numbers also reported a gradient that was 2,400 standard errors off, with a bound of 38. That was the error of the reference's finite differences by the smoothness.
Against derivatives by quadrature in long double, the gradient is 0.008 off.

Cost: a gradient by the multiscale method on up to 1,200 sites may take a budget that is sixteen times tighter. Its time was not measured.
