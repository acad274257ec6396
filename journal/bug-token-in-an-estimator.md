# A pickled estimator held the cluster's token

**How it showed.** A `ChollaRegressor` that was given a `cluster` and fitted had the token in its pickle, which is how scikit-learn's models are passed around. A pickled fit had none. Found by following up a tester's lead.

**Cause.** The cluster is one of the estimator's parameters.

**Fix.** Once it is fitted, its pickle leaves out a shared cluster, as its fit's does.

An unfitted estimator, a `Model` and a `Cluster` keep the token, for that is how worker processes get it. So does a fitted search or ensemble, which keeps the unfitted estimator. One that takes its cluster from `$CHOLLA_SERVER` never holds it.

**Test.** `test_a_pickle_of_a_fitted_estimator_holds_no_token` in `tests/clients/test_scikit_learn.py`.

Cost: a fitted estimator that was unpickled or deep-copied uses the default cluster if it is fitted again, unless it is given one with `set_params`.
