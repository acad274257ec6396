"""With a noisy exponential field, the nugget's interval must not exclude 0 if a fit with no nugget is about as high."""

import numpy as np
from _fits_dense import drawn, fitter
from verdict import verdict


def profile(on, nugget):
    """The interval's lower end, twice the loss to the fit with no nugget, and the warnings."""
    rng = np.random.default_rng(1)
    table = drawn(rng.random((600, 2)), {"variance": 1, "range": 0.3, "smoothness": 0.5, "nugget": nugget}, rng)
    whole, under = on.fit(table, intervals=["nugget"]), on.fit(table, fixed={"nugget": 0})
    assert whole["converged"] and under["converged"]
    loss = on.witness(table, whole["parameters"]) - on.witness(table, under["parameters"])
    return whole["intervals"][0]["lower"], 2 * loss, whole.get("warnings", [])


with fitter() as on:
    lower, statistic, _ = profile(on, 0.01)
    assert lower is None and statistic < 2.7, (lower, statistic)
    lower, statistic, warnings = profile(on, 6)

verdict(
    lower is not None and statistic < 2.7,
    f"the 95% interval begins at {lower}, though the statistic at 0 is {statistic:.2f}; the warnings are {warnings}",
)
