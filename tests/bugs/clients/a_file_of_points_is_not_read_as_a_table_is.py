"""Of a GeoPackage with two layers, Python and R fitted the first, whatever `table` said. And they minded the case of
its names, so that new sites with `STATION` lost the effects of `station`.

A right client asks which layer is meant, and matches names in any case.
"""

import cholla
import geopandas
import numpy as np
from _maps_common import PARAMETERS, UTM, Dense, Findings, advised, node, r, sites, survey
from verdict import verdict


def points(rows):
    return geopandas.GeoDataFrame(rows.iloc[:, 2:], geometry=geopandas.points_from_xy(rows.x, rows.y), crs=UTM)


table, findings = survey(60).assign(station=np.tile(["a", "b", "c"], 20)), Findings(is_sound=True)
table["value"] += np.tile([-4, 0, 4], 20)
with node() as folder:
    points(table[:20]).to_file(folder / "data.gpkg", layer="old")
    points(table).to_file(folder / "data.gpkg", layer="all")
    points(sites(3, 2).assign(STATION=["a", "b", "c"])).to_file(folder / "new.shp")

    def loglik(**reading):
        return cholla.Model(folder / "data.gpkg", "value", reading=reading).loglik(PARAMETERS)

    findings.loglik("Python", advised(loglik, "has the layers", lambda: loglik(table="all")), Dense(table).loglik)
    code = """f <- function(...) cholla_likelihood(value ~ 1, "data.gpkg", reading = list(...))(p)
      advised(f(), "has the layers", f(table = "all"))"""
    findings.loglik("R", r(folder, code), Dense(table).loglik)

    table.to_csv(folder / "data.csv", index=False)
    model, point = cholla.Model(table, effects="station"), PARAMETERS | {"effect_variance": 9}
    right = model.predict(point, sites(3, 2).assign(station=["a", "b", "c"])).mean
    findings.means("Python", model.predict(point, folder / "new.shp").mean, right)
    code = 'predict(cholla(value ~ (1 | station), "data.csv", fixed = c(p, effect_variance = 9)), "new.shp")$mean'
    findings.means("R", r(folder, code), right)
verdict(findings.is_bug, findings.seen)
