"""A fit of a field without noise can end where the matrix is singular in double. A map of over 4,096 sites was then
refused as `not_positive_definite`, though fewer sites are answered in double-double. A right program maps them all.
"""

import warnings

import cholla
import numpy as np
import pandas as pd
from _maps_common import node, r, shell
from cluster import as_flags
from verdict import verdict

warnings.simplefilter("ignore")
rng, field = np.random.default_rng(0), "value = sin(3 * x) + y ** 2"
data, new = (pd.DataFrame(rng.random((rows, 2)), columns=["x", "y"]).eval(field) for rows in (300, 4097))
point = {"variance": 0.8, "range": 0.25, "smoothness": 10, "nugget": 1e-17}
with node() as folder:
    data.to_csv(folder / "data.csv", index=False)
    new[["x", "y"]].to_csv(folder / "new.csv", index=False)
    try:
        in_python = cholla.Model(data).predict(point, new[["x", "y"]]).mean
    except cholla.NotPositiveDefinite as error:
        verdict(True, f"Python refuses: {error}")
    shell("predict", folder / "data.csv", *as_flags(point), "--at", folder / "new.csv", "--out", folder / "map.csv")
    in_shell = pd.read_csv(folder / "map.csv")["mean"]
    fixed = ", ".join(f"{name} = {value}" for name, value in point.items())
    in_r = r(folder, f'predict(cholla(value ~ 1, "data.csv", fixed = c({fixed})), read.csv("new.csv"))$mean')
errors = [abs(np.ravel(means) - new.value).max() for means in (in_python, in_shell, in_r)]
verdict(not max(errors) < 1e-4, f"the maps of Python, the shell and R are off by {errors}")
