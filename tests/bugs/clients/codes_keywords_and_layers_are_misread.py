"""R's `code %in% c("01", "10")` missed a CSV file's 01, and both clients fitted another layer than `table` named (P97).

Python also refused `log(yield)`, and text that a term makes.
"""

import cholla
import geopandas
import numpy as np
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from verdict import verdict

accept_refusals("has no layer", "has leading zeros")

findings, nth = Findings(), np.arange(60)
table = survey(60).assign(code=["01", "02", "10", "20"] * 15, **{"yield": np.exp(nth % 2)})
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    for term, column in ('I(code %in% c("01", "10"))', nth % 2), ('I(substr(code, 1, 1) == "0")', nth % 4 < 2):
        design = np.vander(1.0 * column, 2)
        found = r(folder, f'predict(cholla(value ~ {term}, "data.csv", fixed = p), "data.csv")$mean')
        findings.means(term, found, Dense(table, design=design).predict(table, design)[0])
    findings.refusal("both", r(folder, 'cholla_likelihood(value ~ code + I(code %in% c("01", "10")), "data.csv")(p)'))
    design = np.vander(nth % 2, 2)
    for term in "log(yield)", 'np.where(yield > 2, "high", "low")':
        found = cholla.Model(table, f"value ~ {term}").predict(PARAMETERS, table[1:2]).mean
        findings.means(term, found, Dense(table, design=design).predict(table[1:2], design[1:2])[0])
    points = geopandas.GeoDataFrame(table[["value"]], geometry=geopandas.points_from_xy(table.x, table.y), crs=UTM)
    points.to_file(path := folder / "ozone.gpkg", layer="o3")
    findings.refusal("Python, a layer", unless_refused(lambda: cholla.Model(path, reading={"table": "no2"})))
    model = 'cholla(value ~ 1, "{}", fixed = p, reading = list(table = "no2"))'
    findings.refusal("R, a layer", r(folder, model.format("ozone.gpkg") + "$loglik"))
    assert len(r(folder, f'predict({model.format("data.csv")}, "ozone.gpkg")$mean')) == 60
    assert len(cholla.Model(table, reading={"table": "no2"}).predict(PARAMETERS, path).mean) == 60
verdict(findings.is_bug, findings.seen)
