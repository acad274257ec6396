"""A fit goes below a smoothness of 0.05 where its peak is there. So must the climb under a test's hypothesis."""

import numpy as np
from _fits_dense import drawn, fitter
from verdict import verdict


def statistics(on, smoothness):
    """The test of a true `nugget=0`, and twice the loss from the fit to one in which that is fixed."""
    rng = np.random.default_rng(4)
    table = drawn(rng.random((600, 2)), {"variance": 1, "range": 0.3, "smoothness": smoothness, "nugget": 0}, rng)
    whole = on.fit(table, test={"nugget": 0})
    under = on.fit(table, fixed={"nugget": 0})
    assert whole["converged"] and under["converged"]
    return whole["test"], 2 * (on.witness(table, whole["parameters"]) - on.witness(table, under["parameters"]))


with fitter() as on:
    test, right = statistics(on, 0.2)
    assert abs(test["statistic"] - right) < 0.05, (test, right)
    test, right = statistics(on, 0.03)

verdict(
    test["statistic"] > right + 0.2,
    f"the statistic is {test['statistic']:.2f}, with p = {test['p_value']:.3f} and a smoothness of "
    f"{test['parameters']['smoothness']:.3g}; twice the loss between the two fits is {right:.2f}",
)
