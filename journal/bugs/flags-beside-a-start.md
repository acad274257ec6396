# `--reml` beside a saved start dropped the covariates

**Found by.** Independent testing of an analyst's work.

**How it showed.** `cholla fit --start fit.json --reml` fitted a constant mean, and said nothing.

**Cause.** Any flag for the mean replaced the whole saved mean.

**Fix.** The terms, the intercept and REML are each kept unless a flag gives that part.
A review of that fix found that `--factors` still dropped the covariates, and `--covariates` the factors. Each now replaces only its own list.

**Test.** `fits/reml_beside_a_saved_start_drops_the_covariates`, and `fits/factors_beside_a_saved_start_drop_the_covariates`.

Cost: no flag turns a saved REML off; give the estimates as `--start NAME=NUMBER` then.
