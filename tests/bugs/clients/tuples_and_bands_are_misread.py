"""Labels whose index is a flat one of tuples go by position beside a MultiIndex; and `to_dataset("band")` has its empty cells fitted."""

import cholla
import numpy as np
import rioxarray
import xarray
from _maps_common import PARAMETERS, UTM, Findings, advised, node, survey, unless_refused
from verdict import verdict

findings, rows = Findings(), np.arange(80)
table = survey(80).assign(station=rows // 4, year=rows % 4, zone=rows // 27).set_index(["station", "year"])
shuffled = table.zone.sample(frac=1, random_state=1)
with node() as folder:
    found = cholla.Model(table).predict(PARAMETERS, table, draws=5, seed=1)
    for what, labels in ("control", shuffled), ("a. an index of tuples", shuffled.set_axis(shuffled.index.to_flat_index())):
        findings.means(what, unless_refused(lambda: found.regions(labels)["mean"].to_numpy()), found.regions(table.zone)["mean"].to_numpy())
    cells = np.random.default_rng(0).random((2, 8, 10))
    cells[:, 0, :3] = -9999
    xarray.DataArray(cells, {"band": [1, 2], "y": -np.arange(8.0), "x": np.arange(10.0)}).rio.write_crs(UTM).rio.write_nodata(-9999).rio.to_raster(folder / "t.tif")
    bands = rioxarray.open_rasterio(folder / "t.tif")
    for what, raster in ("control", bands.sel(band=1)), ("b. to_dataset", bands.to_dataset("band").rename({1: "value", 2: "height"})):
        count = advised(lambda: cholla.Model(raster), "cholla.read", lambda: cholla.Model(cholla.read(folder / "t.tif").band_1)).n
        findings.note(count != 77, f"{what}: {count} cells, right 77")
verdict(findings.is_bug, findings.seen)
