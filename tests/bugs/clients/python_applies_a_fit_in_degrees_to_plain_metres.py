"""data.md says that a fit in degrees is refused for projected sites. Python does so only if those have a `crs`. For a
plain table of `x,y` in metres, the range in km gives a flat map, and nothing warns. The shell refuses it (P97).

`Model._units` (model.py:709) has no unit for the range then, and `_parameters` takes that for agreement. It also
compares units by name, so a system whose metre is spelt `Meter` is refused.
"""

import cholla
import numpy as np
from _maps_common import UTM, Findings, accept_refusals, node, sites, survey, unless_refused
from pyproj import CRS, Transformer
from verdict import verdict


def mapped(fit, crs):
    return unless_refused(lambda: cholla.Model(table, crs=crs).predict(fit.parameters, sites(20, 2)).mean)


accept_refusals("the fit")
table, findings = survey(60), Findings()
lon, lat = Transformer.from_crs(UTM, 4326, always_xy=True).transform(table.x, table.y)
with node():
    in_metres = cholla.Model(table, crs=UTM).fit(fixed={"smoothness": 1.5})
    in_degrees = cholla.Model(table[["value"]].assign(lon=lon, lat=lat)).fit(fixed={"smoothness": 1.5})
    assert np.ptp(right := mapped(in_metres, None)) > 1 and mapped(in_degrees, UTM) is None
    found = mapped(in_degrees, None)
    findings.note(
        found is not None,
        "refused" if found is None else f"the means span {np.ptp(found):.2g}, not {np.ptp(right):.2f}",
    )
    findings.means("Meter", mapped(in_metres, CRS(UTM).to_wkt("WKT1_GDAL").replace('"metre"', '"Meter"')), right)
verdict(findings.is_bug, findings.seen)
