"""A column called `x` holds northings of a local grid, which are as large as its eastings. The map is mirrored.

A survey of the mirrored field gives the very same table, and is mapped rightly, so this is a limit (promises.md). Its
remedy must work: with the coordinates' roles, the map is right.
"""

import cholla
import numpy as np
import xarray
from _maps_common import PARAMETERS, Dense, Findings, node, survey
from verdict import verdict

findings, data = Findings(), survey(100) - [500e3, 5500e3, 0]
raster = xarray.Dataset(coords={"y": np.arange(35e3, 0, -10e3), "x": np.arange(5e3, 50e3, 10e3)})
right = Dense(data).predict(raster.to_dataframe(["y", "x"]).reset_index())[0]
swapped = data.rename(columns={"x": "y", "y": "x"})
with node():
    declared = cholla.Model(swapped, coordinates={"east": "y", "north": "x"})
    findings.means("with roles", declared.predict(PARAMETERS, raster).mean, right)
    mirrored = data.assign(x=data.y, y=data.x)[["y", "x", "value"]]
    its_own = Dense(mirrored).predict(raster.to_dataframe(["y", "x"]).reset_index())[0]
    assert mirrored.equals(swapped)
    assert np.allclose(cholla.Model(mirrored).predict(PARAMETERS, raster).mean, its_own, atol=1e-4)
verdict(findings.is_bug, findings.seen)
