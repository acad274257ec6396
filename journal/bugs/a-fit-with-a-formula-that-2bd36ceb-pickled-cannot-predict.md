# A fit with a formula that 2bd36ceb pickled cannot predict

**Found** by the independent testing of operations.

**How it showed.** `predict`, `validate`, `loglik` and `fit` of such a pickle raised `AttributeError`.

**Cause.** `Formula` had gained an attribute that only `learn` sets, and no test loaded an earlier pickle.

**Fix.** The attribute has a default. `tests/old_sessions/fits` keeps each release's pickles, `.cholla` files, `.rds` files and JSON, and `tests/clients/test_earlier_fits.py` maps with them all. See [the design](../decisions/terms.md).

**Cost.** None.

**Test.** `tests/bugs/clients/a_fit_with_a_formula_that_2bd36ceb_pickled_cannot_predict.py`.
