# A pickled estimator held the cluster's token

**How it showed.** A `ChollaRegressor` that was given a `cluster` and fitted had the token in its pickle, which is how scikit-learn's models are passed around. A pickled fit had none. Found by following up a tester's lead.

**Cause.** The cluster is one of the estimator's parameters.

**Fix.** Once it is fitted, its pickle leaves out a shared cluster, as its fit's does.

An unfitted estimator, a `Model` and a `Cluster` keep the token, for that is how worker processes get it. So does a fitted search or other wrapper, which keeps the unfitted estimator. One that takes its cluster from `$CHOLLA_SERVER` never holds it.

A tester of the fix found that a copy lost the cluster too, and sent its next fit to the default one in silence. Now a copy keeps it, and an estimator that has lost it refuses to be fitted.
The next tester found that a `clone` forgot the loss, that `cluster=None` could not undo it, and that a deep copy predicted on the default cluster. The loss is now a value of the parameter itself, and a deep copy shares the fit.

**Tests.** `test_a_pickle_of_a_fitted_estimator_holds_no_token` and `test_a_fitted_estimator_is_never_fitted_again_on_another_cluster` in `tests/clients/test_scikit_learn.py`.

Cost: a fitted estimator that was unpickled, as by joblib's workers, must be given its cluster with `set_params` before it is fitted again. So must its `clone`. A parallel wrapper, such as bagging, must be given an unfitted estimator.
