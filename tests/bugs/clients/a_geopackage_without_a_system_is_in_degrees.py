"""A GeoPackage without a coordinate system, as terra and GDAL before 3.9 write it, is fitted in degrees if its numbers are small."""

import cholla
from _maps_common import PARAMETERS, Dense, Findings, node, r, survey, unless_refused
from verdict import verdict

# A plot of 50 m by 50 m.
findings, PLOT = Findings(is_sound=True), PARAMETERS | {"range": 15}
table = survey(120).eval("x = (x - 500e3) / 1e3").eval("y = (y - 5500e3) / 1e3")
with node() as folder:
    table.to_csv(folder / "d.csv", index=False)
    r(folder, 'for (it in c("d.shp", "d.gpkg")) terra::writeVector(terra::vect(read.csv("d.csv"), geom = c("x", "y"), crs = ""), it); 1')
    for what, file in ("control, shapefile", "d.shp"), ("GeoPackage", "d.gpkg"):
        findings.loglik(f"{what}, Python", unless_refused(lambda: cholla.Model(folder / file).loglik(PLOT)), Dense(table, PLOT).loglik)
        findings.loglik(f"{what}, R", r(folder, f'logLik(cholla(value ~ 1, "{file}", fixed = replace(p, "range", 15)))'), Dense(table, PLOT).loglik)
verdict(findings.is_bug, findings.seen)
