"""A prediction at a few sites is refused as `inaccurate` if the data's units happen to put the log-likelihood at zero.

It has no use for that number. A right program answers as it does in other units, and shows no log-likelihood that it cannot vouch for.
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
table, new = pd.DataFrame(sites, columns=["x", "y"]).assign(value=case.values), pd.DataFrame(rng.random((5, 2)), columns=["x", "y"])
expected, wrong = maps.Kriging(table, point).predict(new), []
with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    fit = cluster.new_fit(cluster.upload(case.csv()))
    for way in {"method": "cholesky"}, {"method": "multiscale"}, {"precision": "double"}:
        answer = cluster.evaluate(fit, point, predict=new.to_dict("list"), **way)
        if answer["state"] != "saved":
            wrong.append(answer["error"]["code"])
        elif not np.allclose([answer["prediction"][name] for name in ("mean", "variance")], expected[:2], rtol=1e-8, atol=0):
            wrong.append("another prediction")
        elif {"loglik", "error_bound"} & set(answer):
            wrong.append("a log-likelihood")

verdict(bool(wrong), f"{len(wrong)} of 3 went wrong: {wrong}")
