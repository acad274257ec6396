# The Jacobian of rows that do not count dragged the shift down

**Found by.** Independent testing of the numerics.

**How it showed.** With logarithms, REML and 48 terms on 500 rows, the true shift was rejected in 12 datasets of 12. Without REML, a fifth of the rows set aside by a huge noise moved it from 5.1 to 1.8.

**Cause.** An evaluation charges each row `log(value + shift)`. A larger shift shrinks the logarithms' spread, and each contrast wins that charge back. REML has `p` fewer contrasts than rows, and the density of a row with a huge noise does not change with the spread. So nothing paid for those rows.

**Fix.** An evaluation keeps its formula. The search adds a *surplus* to it (`optimizer/src/surplus.rs`): the logarithms of the rows that are set aside, and `p` times the mean of the others'. Changing the evaluation would have broken its documented value, and every saved one.

At first the surplus stayed inside the search, and counted from the search's first shift. A review found that the reported `loglik` was then no maximum, so `aic` and R's `anova` compared the wrong numbers: a fixed shift could beat the free one. The surplus is now absolute, is reported, also for a fixed shift, and is part of `aic` and of R's `logLik`. Which rows are set aside goes by the data alone, and not by the mean or the start, so that two fits agree on it.

**Test.** `fits/reml_rejects_a_true_shift`, `fits/rows_that_are_set_aside_drag_the_shift_down`, `test_logs.py`, R's `test-transform.R`, and the [calibration](../runs/calibration.md).

Cost: up to two more passes over the file before a search. Such a fit's `aic` differs from earlier releases'.
