"""`value ~ . - geometry` is refused for a GeoDataFrame and a GeoPackage: "there is no column 'geometry'". There is
one, and 1503f7b6 fits the model. R says the same of sf's points, and failed there before too.

The check for misspelt columns (terms.py:95, formulas.R:22) comes after the geometry has become `x` and `y`. That came
with 807ffdf2.
"""

import cholla
import geopandas
import numpy as np
from _maps_common import PARAMETERS, UTM, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict


def loglik(data, formula):
    return unless_refused(lambda: cholla.Model(data, formula).loglik(PARAMETERS))


accept_refusals("cannot take it out")
table, findings = survey(60).assign(height=np.arange(60) % 7), Findings()
points = geopandas.GeoDataFrame(table.iloc[:, 2:], geometry=geopandas.points_from_xy(table.x, table.y), crs=UTM)
with node() as folder:
    points.to_file(path := folder / "points.gpkg")
    for name, data in ("a frame", points), ("a file", path):
        findings.loglik(name, loglik(data, "value ~ . - geometry"), loglik(data, "value ~ ."))
    found = r(folder, 'cholla_likelihood(value ~ . - geom, sf::read_sf("points.gpkg"))(p)')
    findings.loglik("R", found, loglik(points, "value ~ ."))
verdict(findings.is_bug, findings.seen)
