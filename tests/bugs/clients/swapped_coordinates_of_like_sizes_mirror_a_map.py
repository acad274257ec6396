"""A column called `x` holds northings of a local grid, which are as large as its eastings. The map is mirrored.

A right client predicts rightly, or refuses. But a survey of the mirrored field gives the very same table, and is mapped
rightly.
"""

import cholla
import numpy as np
import xarray
from _maps_common import PARAMETERS, Dense, Findings, node, survey, unless_refused
from verdict import verdict

findings, data = Findings(), survey(100) - [500e3, 5500e3, 0]
raster = xarray.Dataset(coords={"y": np.arange(35e3, 0, -10e3), "x": np.arange(5e3, 50e3, 10e3)})
right = Dense(data).predict(raster.to_dataframe(["y", "x"]).reset_index())[0]
swapped = data.rename(columns={"x": "y", "y": "x"})
with node():
    declared = cholla.Model(swapped, coordinates={"east": "y", "north": "x"})
    assert np.allclose(declared.predict(PARAMETERS, raster).mean, right, atol=1e-4)
    mirrored = data.assign(x=data.y, y=data.x)[["y", "x", "value"]]
    its_own = Dense(mirrored).predict(raster.to_dataframe(["y", "x"]).reset_index())[0]
    assert mirrored.equals(swapped)
    assert np.allclose(cholla.Model(mirrored).predict(PARAMETERS, raster).mean, its_own, atol=1e-4)
    findings.means("x, y", unless_refused(lambda: cholla.Model(swapped).predict(PARAMETERS, raster).mean), right)
verdict(findings.is_bug, findings.seen)
