"""A scale in the easting is applied in another projection.

Python applied a scale in `x` of UTM zone 32 to rows in zone 33, and had 0.025 for 0.92.

A right program gives the dense answer, or refuses.
"""

import cholla
import numpy as np
from _maps_common import UTM, accept_refusals, node, sites, survey, unless_refused
from pyproj import Transformer
from verdict import verdict

NEXT = "EPSG:25833"


def within(system, table):
    x, y = Transformer.from_crs(UTM, system, always_xy=True).transform(table.x, table.y)
    return table.assign(x=x, y=y)


def scales(system):
    later = cholla.Model(within(system, table), "value", scale="x", crs=system)
    return unless_refused(lambda: later.predict(fit.parameters, within(system, new)).scale)


accept_refusals("does not apply here")
table, new = survey(200), sites(5, 2)
table["value"] = 3 + (table.value - 3) * np.exp((table.x - 525e3) / 100e3)
with node():
    fit = cholla.Model(table, "value", scale="x", crs=UTM).fit(fixed={"smoothness": 1.5})
    right = fit.predict(new).scale
    assert np.allclose(scales(UTM), right), "the control"
    found = scales(NEXT)
seen = "refused" if found is None else f"the scale is {found[0]:.3g}, right {right[0]:.3g}"
verdict(found is not None and not np.allclose(found, right, rtol=1e-3), seen)
