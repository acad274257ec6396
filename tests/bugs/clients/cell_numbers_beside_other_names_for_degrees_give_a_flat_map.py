"""A NetCDF grid's axes `x` and `y` count its cells. CF's `coordinates` and `degrees_east` say where those are. If these
layers are called `Longitude` and `Latitude`, `XLONG` and `XLAT`, or `nav_lon` and `nav_lat`, or are `lon(x)` and
`lat(y)`, a model in degrees takes the cells' numbers for degrees, and Python and R return a flat map in silence.
`cell_numbers_are_taken_for_degrees` mended only two names.

A right program places the cells by CF's attributes.
"""

import cholla
import numpy as np
import pandas as pd
import xarray
from _maps_common import PARAMETERS, Dense, Findings, advised, measured, node, r, unless_refused
from verdict import verdict


def in_space(rows):
    """In metres, so that the usual range is 15 km."""
    lon, lat = np.radians(rows.lon), np.radians(rows.lat)
    return rows.assign(
        x=6371e3 * np.cos(lat) * np.cos(lon), y=6371e3 * np.cos(lat) * np.sin(lon), z=6371e3 * np.sin(lat)
    )


table = measured(
    in_space(pd.DataFrame([10, 50] + np.random.default_rng(1).random((60, 2)) * [0.7, 0.5], columns=["lon", "lat"]))
)
lon, lat = np.meshgrid(10 + 0.1 * np.arange(8), 50 + 0.1 * np.arange(6))
right = np.sort(Dense(table).predict(in_space(pd.DataFrame({"lon": lon.ravel(), "lat": lat.ravel()})))[0])
with node() as folder:
    table[["lon", "lat", "value"]].to_csv(folder / "data.csv", index=False)

    def check(findings, east, north, are_lines=False):
        places = (("x", lon[0]), ("y", lat[:, 0])) if are_lines else ((("y", "x"), lon), (("y", "x"), lat))
        axes = {
            "x": np.arange(8),
            "y": np.arange(6),
            east: (*places[0], {"units": "degrees_east"}),
            north: (*places[1], {"units": "degrees_north"}),
        }
        file = f"{east}{'_of_x' * are_lines}.nc"
        xarray.Dataset({"height": (("y", "x"), lon * 0)}, axes).to_netcdf(folder / file)

        def in_python():
            return np.sort(cholla.Model(folder / "data.csv").predict(PARAMETERS | {"range": 15}, folder / file).mean)

        findings.means(f"{file} in Python", unless_refused(in_python), right)
        findings.means(
            f"{file} in R",
            r(
                folder,
                f"""map <- predict(cholla(value ~ 1, "data.csv", fixed = replace(p, "range", 15)), "{file}")
          sort(terra::values(map)[, "mean"])""",
            ),
            right,
        )

    check(control := Findings(is_sound=True), "lon", "lat")
    assert not control.is_bug, control.seen
    findings = Findings(is_sound=True)
    for names in ("Longitude", "Latitude"), ("XLONG", "XLAT"), ("lon", "lat", True):
        check(findings, *names)
    with xarray.open_dataset(folder / "XLONG.nc") as grid:
        grid.drop_vars(["XLONG", "XLAT"]).drop_encoding().to_netcdf(folder / "bare.nc")
    model, words = cholla.Model(folder / "data.csv"), "only count its cells"
    findings.refusal("bare axes", advised(lambda: model.predict(PARAMETERS, folder / "bare.nc"), words, lambda: None))
    code = f'advised(nrow(predict(cholla(value ~ 1, "data.csv", fixed = p), "bare.nc")), "{words}", NULL)'
    findings.refusal("bare axes in R", r(folder, code))
verdict(findings.is_bug, findings.seen)
