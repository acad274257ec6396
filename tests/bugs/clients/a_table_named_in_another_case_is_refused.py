"""`table="ozone"` was refused for a layer, a sheet or a member of an archive that is named `Ozone` (B8).

And if it named a layer without a geometry, the only layer of points was fitted in its place (P97).
"""

import zipfile

import cholla
import geopandas
import pandas as pd
import pyogrio
from _maps_common import PARAMETERS, UTM, Dense, Findings, accept_refusals, node, r, survey, unless_refused
from _read_by_all import logliks, note_refusals
from verdict import verdict


def of_layer(name):
    return {
        "Python": unless_refused(lambda: cholla.Model(folder / "air.gpkg", reading={"table": name}).loglik(PARAMETERS)),
        "R": r(folder, f'cholla_likelihood(value ~ 1, "air.gpkg", reading = list(table = "{name}"))(p)'),
    }


def note(what, by_door):
    for door, found in by_door.items():
        findings.loglik(f"{door}, {what}", found, Dense(ozone).loglik)


def add_layer(name, table):
    points = geopandas.GeoDataFrame(table[["value"]], geometry=geopandas.points_from_xy(table.x, table.y), crs=UTM)
    points.to_file(folder / "air.gpkg", layer=name)


accept_refusals("has no layer", "has the layers", "has no table")
findings, ozone, other = Findings(), survey(40), survey(50)
with node() as folder:
    add_layer("Ozone", ozone)
    note("one layer", of_layer("ozone"))
    pyogrio.write_dataframe(other, folder / "air.gpkg", layer="dust")
    for door, found in of_layer("dust").items():
        findings.refusal(f"{door}, a layer without a geometry", found)
    add_layer("NO2", other)
    note("two layers", of_layer("OZONE"))
    with pd.ExcelWriter(folder / "air.xlsx") as workbook, zipfile.ZipFile(folder / "air.zip", "w") as archive:
        for name, table in ("NO2", other), ("Ozone", ozone):
            table.to_excel(workbook, sheet_name=name, index=False)
            archive.writestr(f"{name}.csv", table.to_csv(index=False))
    note("a sheet", logliks(folder, "air.xlsx", table="ozone"))
    note("a member", logliks(folder, "air.zip", table="ozone.csv"))
    with zipfile.ZipFile(folder / "air.zip", "a") as archive:
        archive.writestr("OZONE.csv", other.to_csv(index=False))
    note("the very name", logliks(folder, "air.zip", table="Ozone.csv"))
    note_refusals(findings, "has no table", folder, "air.zip", table="ozone.csv")
verdict(findings.is_bug, findings.seen)
