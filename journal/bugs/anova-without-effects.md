# R's `anova` doubled the p-value for random effects

**Found by.** Independent testing of the clients.

**How it showed.** Comparing a fit without effects to one with them gave twice the p-value of `test = c(effect_variance = 0)`. With effects by a column, it gave none.

**Cause.** `anova` did not know that a model without effects has a variance of 0 for them, and its list of the variances whose 0 is an edge was older than effects, drifts and further nuggets.

**Fix.** Every variance and nugget that is held at 0 is an edge, and a missing `effect_variance` is 0.

**Test.** R's `test-effects.R`.

Cost: none.
