"""In Python, an integer column that one formula both spells and computes with is spelt `2.0`, and not `2`, in silence.

Integers become doubles lest they overflow, for the whole formula at once. A right program fits the term that was written.
"""

import tempfile

import cholla
import numpy as np
import pandas as pd
from cluster import Cluster
from samples import POINT
from verdict import verdict

rng = np.random.default_rng(1)
table = pd.DataFrame(rng.random((60, 3)), columns=["x", "y", "value"]).assign(code=rng.integers(100, 300, 60))
table["last"] = table.code.astype(str).str[-1].isin(["0", "5"]) * 1.0 + table.code

with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    connection = cholla.Cluster(cluster.urls, cluster.token)
    terms = ["I(code.astype(str).str[-1].isin(['0', '5']) * 1.0 + code)", "last"]
    found, right = (cholla.Model(table, f"value ~ {term}", cluster=connection).loglik(POINT) for term in terms)

verdict(abs(found - right) > 1e-7 * abs(right), f"the log-likelihood is {found}, where {right} is right")
