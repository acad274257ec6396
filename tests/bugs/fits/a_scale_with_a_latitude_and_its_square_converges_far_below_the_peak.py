"""A scale that is quadratic in the latitude says `converged` 30 below the maximum, on a bound that the manual does not
have (P15, P16, P141).

`--scale lat,lat2` is the model of journal/decisions/scale.md. Over one country the two columns are nearly collinear, so
their parameters are large and cancel: `-0.1 (lat - 51)^2` is `10.2 lat - 0.1 lat^2`. The search may not go beyond 4
over each term's standard deviation, which is 2 for `lat`. It stops there with a fifth of the true curvature, and says
`converged`. With `lat - 51` and its square, which is the very same model, the fit reaches the peak. So the result
depends on where a column's zero is.

A warning does name the bound, but blames "a few extreme values, or rows whose values do not vary", and gives no remedy.
Nothing that is made from the fit warns: its intervals are too narrow in the middle of the country, and too wide at its
ends.

Cause: `most` in crates/optimizer/src/components/scale.rs:58 bounds each parameter by itself (`MOST_CHANGE / spread`),
though only the sum of the terms need be bounded. Python's `covariance.bounds` (clients/python/src/cholla/bounds.py) has
half of that.

A right program reaches one maximum in both forms, as by searching on orthogonal terms. The control is the centred form.
"""

import numpy as np
import pandas as pd
from _maps_common import node, shell
from dense_options import Dense
from verdict import verdict

TRUTH = {"variance": 1, "range": 50, "smoothness": 0.5, "nugget": 0.1, "scale_off2": -0.1}
random = np.random.default_rng(0)
table = pd.DataFrame({"lon": random.uniform(6, 15, 600), "lat": random.uniform(47.5, 54.5, 600)})
table = table.assign(lat2=table["lat"] ** 2, off=table["lat"] - 51, off2=(table["lat"] - 51) ** 2)
table["value"] = Dense(table.assign(x=70 * table["lon"], y=111 * table["lat"]), scale=["off2"]).simulate(
    TRUTH, random, 20
)

with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    control, found = (shell("fit", folder / "data.csv", "--scale", terms) for terms in ("off,off2", "lat,lat2"))
print(found.get("warnings"))
curvatures = control["parameters"]["scale_off2"], found["parameters"]["scale_lat2"]
assert control["converged"] and abs(curvatures[0] + 0.1) < 0.03, control
loss = control["loglik"] - found["loglik"]
verdict(
    loss > 0.01,
    f"with lat and its square the fit (converged: {found['converged']}) ends {loss:.1f} below the same model's "
    f"peak; its curvature is {curvatures[1]:.3f}, and not {curvatures[0]:.3f}",
)
