# The gradient and the standard errors of a field that is lost in rounding were wrong

**How it showed.** Found by a developer's search among long and weak fields. Under REML, with a range of 100,000 times the sites' width, the standard errors were a small part of the right ones.
With a variance of 1e-16 of the nugget, the derivative by the variance was off by up to seventeen times its size. `gradient_error_bound` held, but was in the thousands.

**Cause.** There were two. We held both against dense values from the Matérn's power series, less its constant, on 1,500 sites.

- The derivative by the variance was worked out from the matrix less its nugget, which leaves nothing of a faint field.
- With a very long range each derivative is right, to a few parts in 100,000 of its own standard error. But those by the variance, the range and the smoothness are so alike that their differences are rounding. So the inverse of the
  information is rounding too. Better derivatives would not mend that: its condition number passes 1e16, so that no matrix of doubles could hold it.

**Fix.** Below 1e-8 of the nugget, the derivative by the variance is generated like the others.

The information is withheld, with `information_withheld` to say why, if along some direction its own rounding could change it by 2%, or the worst case of the entries' errors could move the gradient by 100 standard errors,
for values that [fit the model](information-withheld-for-large-values.md).
The bound is in terms of the information, so it goes too. The gradient itself is still given. A fit applies the same rule to its free parameters, and then has a warning in place of standard errors.
The limits are measured and not proved. In 19 models, by three methods each, no standard error was off by more than 17% unless the condition number was above 3e14.

**Test.** `test_a_field_that_is_all_but_constant_has_a_right_gradient_and_no_standard_errors` and the tests after it, in `tests/test_gradient.py`. They replace one that was expected to fail, and asked for a bound below 1.

Cost: some standard errors that were about right are withheld too, such as those for a smooth field whose range is 10,000 times the sites' width. A faint field's gradient takes one more product. A saved gradient has one more list.
Those that were saved earlier read as they did.
