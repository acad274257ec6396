# A lost information was given if the mean explained the values

**How it showed.** Found by a tester of the numbers. With constant values and a range of 100,000 times the sites' width, a standard error was 300 times too small. With noisy values on the same sites, the information was withheld.

**Cause.** The rule that withholds it [scaled the real values to fit the model](information-withheld-for-large-values.md). A residual that is all rounding has no meaningful direction to scale.

**Fix.** The rule goes by the probes, which stand for values drawn from the model. The real values no longer enter it.

**Test.** `test_a_lost_information_is_withheld_if_the_mean_explains_the_values` in `tests/test_gradient.py`.

Cost: none in time. A model at the very edge of the rule may now fall on its other side.
