# A sound information was withheld when the values were far beyond the model's scale

**How it showed.** Found by a tester of the numbers. With values a million times the model's standard deviation, an information whose condition number was 200 was said to be lost in rounding.
It came in with the [rule that withholds it](derivatives-below-rounding.md).
Its fixer then found the reverse: with values a millionth of that size, a lost information was given, and a standard error was off by a factor of 350.

**Cause.** That rule asks how far the entries' errors could move the gradient. That grows with the square of the values, though the information does not depend on them.

**Fix.** The rule now takes the values as if they were scaled to fit the model. The gradient's bound still goes by the values as they are.

**Tests.** `test_the_information_is_kept_for_values_far_beyond_the_models_scale` and the one after it, in `tests/test_gradient.py`.

Cost: for small values, some standard errors that were about right are now withheld, as they are for values that fit.
