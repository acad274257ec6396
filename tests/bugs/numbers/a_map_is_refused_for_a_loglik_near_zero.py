"""Leave-one-out and draws are refused as `inaccurate` if the data's units happen to put the log-likelihood near zero.

Neither has any use for that number. A right program answers both as it does in other units, and shows no log-likelihood that it
cannot vouch for.
"""

import tempfile

import cases
import maps
import numpy as np
import pandas as pd
import reference
from cluster import Cluster
from verdict import verdict

rng = np.random.default_rng(1)
sites, point = rng.random((600, 2)), {"variance": 1.0, "range": 0.1, "smoothness": 1.0, "nugget": 0.01}
case = cases.Case("", ("x", "y"), sites, cases.draw((sites, False), point, rng), point)
cases.rescale_values(case, float(np.exp(reference.loglik(*case.sites, case.values, point) / len(sites))))
table, new = pd.DataFrame(sites, columns=["x", "y"]).assign(value=case.values), pd.DataFrame(rng.random((50, 2)), columns=["x", "y"])
dense, wrong = maps.Kriging(table, point), []
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    fit = cluster.new_fit(cluster.upload(case.csv()))
    for method in "cholesky", "multiscale":
        for places, fields, expected in (None, {}, dense.leave_one_out()), (new, {"draws": 3, "seed": 1}, dense.predict(new)):
            answer, found = maps.run(cluster, fit, point, places, method=method, **fields)
            if found is None:
                wrong.append(answer["error"]["code"])
            elif not maps.is_within_bounds(maps.errors(answer, found, expected)):
                wrong.append("beyond its bounds")
            elif {"loglik", "error_bound"} & set(answer):
                wrong.append("a log-likelihood")
    assert "loglik" not in cluster.request("GET", f"/v1/fits/{fit}")
    assert len(cluster.request("GET", f"/v1/fits/{fit}/history").splitlines()) == 5

verdict(bool(wrong), f"{len(wrong)} of 4 went wrong: {wrong}")
