# A sound information was withheld when the values were far beyond the model's scale

**How it showed.** Found by a tester of the numbers. With values a million times the model's standard deviation, an information whose condition number was 200 was said to be lost in rounding.
It came in with the [rule that withholds it](bug-derivatives-below-rounding.md).

**Cause.** That rule asks how far the entries' errors could move the gradient. That grows with the square of the values, though the information does not depend on them.

**Fix.** The rule now takes values that are too large for the model as if they were scaled down to fit it. The gradient's bound still goes by the values as they are.

**Test.** `test_the_information_is_kept_for_values_far_beyond_the_models_scale` in `tests/test_gradient.py`.

Cost: none.
