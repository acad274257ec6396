"""A loop that fits many samples, as a bootstrap does, ends in `over_quota`, though it keeps nothing but the estimates.

Each fit stays on the cluster with its data, so the default quota refuses the 1,001st. Here the quota is 3. The same holds for a scikit-learn
estimator and for R's `cholla()`. Calling `fit.delete()` or `cholla_delete()` in the loop avoids it.

A right program would finish the loop, and still lose no fit that anyone comes back to by its id.
"""

import cholla
import numpy as np
from verdict import verdict

POINT = {"variance": 1, "range": 0.2, "smoothness": 0.5, "nugget": 0.1}
rng, estimates = np.random.default_rng(1), []

with cholla.Cluster.local(threads=1) as operator:
    operator.request("POST", "/v1/quotas", {"datasets": 3})
    with cholla.Cluster(operator.urls, operator.request("POST", "/v1/tokens", {"name": "ann"})["token"]) as analyst:
        try:
            for _ in range(6):
                model = cholla.Model.from_arrays(rng.random((20, 2)), rng.normal(size=20), cluster=analyst)
                estimates.append(model.fit(fixed=POINT).coefficients)
        except cholla.OverQuota:
            pass

verdict(len(estimates) < 6, f"{len(estimates)} of 6 samples were fitted")
