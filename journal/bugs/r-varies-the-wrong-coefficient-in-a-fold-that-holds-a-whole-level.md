# R varies the wrong coefficient in a fold that holds a whole level

**Found** by the independent review of other packages' public bug reports.

**How it showed.** If a fold alone determined a coefficient, its slope went to another covariate. Means were off by 3.6.

**Cause.** The fold took that covariate out of the fit's model, in which slopes are found by their place.

**Fix.** A fold has a mean of its own, and the fit's model stays as it is. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/r_varies_the_wrong_coefficient_in_a_fold_that_holds_a_whole_level.py`.
