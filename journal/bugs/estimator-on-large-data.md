# The scikit-learn estimator refused large data

**How it showed.** With 25,000 sites on 1 GiB, `ChollaRegressor.fit` ran the whole fit and then raised `TooLarge`. It also took the columns `lon` and `lat` for a plane, though its help said that it did as `Model` does.
Found by a tester of the clients.

**Cause.** It always kriged in all double, which takes the whole factor. `geographic` was false by default.

**Fix.** From 6,000 sites it krigs as `Model` does by default. `geographic` goes by the columns' names unless it is given.

**Tests.** `tests/bugs/clients/the_estimator_refuses_large_data.py`, `tests/bugs/clients/one_input_means_two_things.py`.

Cost: from that size, a prediction may depend on the sites that come with it, within its bound. Columns named `lon` and `lat` need `geographic=False` to stay a plane.
