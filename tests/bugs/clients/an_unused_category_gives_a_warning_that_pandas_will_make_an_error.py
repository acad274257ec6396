"""An unused category gives a warning that pandas will make an error.

A formula on a column with an unused category gave a `Pandas4Warning`. That broke P85.

Cause: the category was removed for learning the terms, but not for working them out.

A right program gives no warning.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, node, survey
from verdict import verdict

table = survey(60).assign(soil=np.random.default_rng(2).choice(["clay", "loam"], 60))


def tried(categories):
    with warnings.catch_warnings(record=True, action="always") as caught:
        loglik = cholla.Model(table.astype({"soil": pd.CategoricalDtype(categories)}), "value ~ soil").loglik(
            PARAMETERS
        )
    return loglik, sorted({it.category.__name__ for it in caught if "Categorical" in str(it.message)})


with node():
    (right, none), (found, given) = tried(["clay", "loam"]), tried(["clay", "loam", "peat"])
assert not none and np.isclose(found, right)
verdict(bool(given), f"pandas {pd.__version__} warns with {given}, right []")
