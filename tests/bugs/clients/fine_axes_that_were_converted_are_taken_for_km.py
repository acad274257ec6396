"""Axes that were converted by hand from km to metres keep their `units`. If the cells are under 50 m wide and near the origin of a system
that has no area of use, they look just like sound axes in km, and Python converts them again. That breaks P84. A right client refuses."""

import cholla
import numpy as np
import rioxarray  # noqa: F401
import xarray
from _maps_common import PARAMETERS, Findings, node, survey, unless_refused
from verdict import verdict

findings, LOCAL = Findings(), "+proj=laea +lat_0=50 +lon_0=10 +datum=WGS84"
with node():
    model = cholla.Model(survey(120).eval("x = x - 525e3").eval("y = y - 5525e3"), crs=LOCAL)
    km = xarray.Dataset(coords={name: (name, 0.02 * np.arange(5), {"units": "km"}) for name in "xy"}).rio.write_crs(LOCAL)
    converted = km.assign_coords(x=km.x * 1000, y=km.y * 1000)
    findings.means("cells of 20 m", unless_refused(lambda: model.predict(PARAMETERS, converted).mean), model.predict(PARAMETERS, km).mean)
verdict(findings.is_bug, findings.seen)
