"""After `transform()` or `cbind()`, R takes a prediction of `log(value)` for one of the values.

The scale is an attribute, which those calls drop, and a missing one means "no transform" (`cholla_regions` in
clients/r/R/validate.R). A region then gets the mean of logarithms, and a limit of 10 is held against that. logs.md has
this as a caveat, but the known issues do not.

A right program refuses, as it does in the control, where the prediction is left as it is.
"""

import numpy as np
from _maps_common import accept_refusals, node, r, survey
from verdict import verdict

CODE = """fit <- cholla(log(value) ~ 1, "data.csv"); map <- predict(fit, cholla_grid(fit, 5), nsim = 20)
unlist(cholla_regions({}, rep(1, 25), limit = 10)[c("mean", "exceedance")])""".format
accept_refusals("this is a prediction of log(value)")
with node() as folder:
    (table := survey(200).assign(value=lambda it: np.exp(it.value))).to_csv(folder / "data.csv", index=False)
    assert r(folder, CODE("map")) is None, "the control"
    found = r(folder, CODE("transform(map, town = 1)"))
seen = "refused" if found is None else f"a mean of {found[0]:.2f}, with a chance of {found[1]:.2f} to exceed 10"
verdict(found is not None, f"{seen}; the values' mean is {table.value.mean():.1f}")
