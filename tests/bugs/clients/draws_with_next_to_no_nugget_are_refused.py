"""On a smooth field with a nugget of 1e-12, joint draws are refused as `inaccurate`, though the map there is answered. That breaks P9."""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import node
from verdict import verdict

warnings.simplefilter("ignore")
rng = np.random.default_rng(0)
data = pd.DataFrame(rng.random((300, 2)), columns=["x", "y"]).eval("value = sin(3 * x) + y ** 2")
new, point = pd.DataFrame(rng.random((20, 2)), columns=["x", "y"]), {"variance": 1, "range": 1, "smoothness": 2.5, "nugget": 1e-12}
with node():
    try:
        cholla.Model(data).predict(point, new, draws=2, seed=1)
        refusal = None
    except cholla.Inaccurate as error:
        refusal = str(error)
verdict(refusal is not None, refusal or "answered")
