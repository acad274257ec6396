"""Under REML with merged rows, the nugget's information is given though it is all rounding: 30,000 times too large.
The control moves the rows apart by 1e-9, and agrees with 500-bit arithmetic (9.126e-12). A right program gives that, or withholds it (P12).
"""

import numpy as np
import pandas as pd
from _numerics_common import evaluate, one_node
from verdict import verdict

r = np.random.default_rng(472)  # The draws of the fuzzer that found it.
n = int(r.choice([20, 60, 100]))
points, _ = r.random((n, 2)), r.random()
points = points[r.integers(0, n // 3, n)]
point = dict(variance=10 ** r.uniform(-2, 6), range=10 ** r.uniform(0, 6), smoothness=float(r.choice([0.5, 1.5, 2.5])), nugget=10 ** r.uniform(-4, 0))
_, noise = r.random(), r.random(n) * 0.01
noise[r.random(n) < r.choice([0.1, 0.8])] = 10 ** r.uniform(3, 15)
table = pd.DataFrame(points, columns=["x", "y"]).assign(h=r.normal(size=n), value=0.02 * r.normal(size=n), noise=noise)
way = dict(gradient=["range", "nugget"], mean={"reml": True, "covariates": ["h", "x", "y"]}, noise="noise", method="multiscale")
with one_node() as cluster:
    found, apart = (evaluate(cluster, it, point, **way).get("information", {}).get("nugget", {}).get("nugget") for it in (table, table.assign(x=table.x + 1e-9 * np.arange(n))))
verdict(found is not None and not 0.5 < found / 9.126e-12 < 2, f"the nugget's information is {found}; with the rows apart {apart}; exact 9.126e-12")
