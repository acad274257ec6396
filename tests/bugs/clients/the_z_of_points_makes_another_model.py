"""The Z of points silently makes another model: a. it is a coordinate although it is the value, if the column is rounded or float32;
b. in R it replaces the user's own variable `z`."""

import cholla
import geopandas
import numpy as np
from _maps_common import PARAMETERS, UTM, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("the points have a Z")

table, findings = survey(120), Findings(is_sound=True)
height = 300 + 400 * table.value
wide = PARAMETERS | {"variance": 400.0**2, "nugget": 1600.0}
with node() as folder:
    for what, column in [("control, equal", height), ("a. to the cm", height.round(2)), ("a. float32", height.astype("float32"))]:
        points = geopandas.GeoDataFrame({"height": column}, geometry=geopandas.points_from_xy(table.x, table.y, height), crs=UTM)
        right = cholla.Model(points.set_geometry(points.force_2d()), "height").loglik(wide)
        findings.loglik(what, unless_refused(lambda: cholla.Model(points, "height").loglik(wide)), right)
    table.to_csv(folder / "d.csv", index=False)
    right = cholla.Model(table).loglik(PARAMETERS)
    for what, zm in [("control, no Z", "s"), ("b. a Z of zero", 'sf::st_zm(s, drop = FALSE, what = "Z")')]:
        code = f'''s <- sf::st_as_sf(read.csv("d.csv"), coords = c("x", "y"), crs = 25832); s <- {zm}
            z <- s$value; logLik(cholla(z ~ 1, s, fixed = p))'''
        findings.loglik(what, r(folder, code), right)
    solid = 's <- sf::st_as_sf(transform(read.csv("d.csv"), up = value), coords = c("x", "y", "up"), crs = 25832);'
    findings.refusal("b. a Z that varies", r(folder, solid + "z <- rev(s$value); logLik(cholla(z ~ 1, s, fixed = p))"))
    found = r(folder, solid + "s$value <- round(s$value, 1); logLik(cholla(value ~ 1, s, fixed = p))")
    findings.loglik("a. R", found, cholla.Model(table.round({"value": 1})).loglik(PARAMETERS))
verdict(findings.is_bug, findings.seen)
