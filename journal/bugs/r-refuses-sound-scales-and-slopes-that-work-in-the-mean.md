# R refuses sound scales and slopes that work in the mean

**Found** by the independent testing of the clients.

**How it showed.** Four calls failed: a scale with a level that has no values, `factor(labels =)` in a scale at new sites, `drop1()` with slopes, and an objective's gradient without `shift`.

**Cause.** The scale had its own code for levels and for new sites. `drop1()` dropped the slope's term too, and the gradient kept every parameter.

**Fix.** The scale and the mean share `terms.R`. `drop1()` and `step()` leave a slope's term in, and the gradient has the parameters that were named. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/r_refuses_sound_scales_and_slopes_that_work_in_the_mean.py`.
