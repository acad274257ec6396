"""Under `spacetime`, a prediction at a station lacks that station's effect if a coordinate differs in its last bits.

A fit gives each site an effect by default, and "a prediction includes its level's effect" (models.md). But new sites
are matched with the data's by their bits. A file with 15 digits, as R's `write.csv` makes, has other last bits. So have
the stations' own points, once they are projected. Those stations then count as new, and nothing warns.

A right program gives such a site its station's effect. In the control the new sites have all their digits.
"""

import warnings

import cholla
import geopandas as gpd
import numpy as np
import pandas as pd
from _maps_common import UTM, node, sites
from verdict import verdict

draw, stations = np.random.default_rng(0), sites(40, 1)
table = stations.assign(level=3 * draw.standard_normal(40)).merge(pd.DataFrame({"time": range(15)}), how="cross")
table["value"] = table.pop("level") + np.sin(table.x / 15e3 + table.time / 3) + 0.2 * draw.standard_normal(len(table))

with node() as folder, warnings.catch_warnings(record=True) as warned:
    table[table.time != 7].to_csv(folder / "data.csv", index=False)
    table[table.time == 7].to_csv(folder / "gap.csv", index=False)
    fit = cholla.Model(folder / "data.csv", covariance="spacetime", crs=UTM).fit(fixed={"smoothness": 1.5})
    right, truth = fit.predict(folder / "gap.csv"), table.value[table.time == 7].to_numpy()
    assert np.abs(right.mean - truth).max() < 1, "the control"
    warnings.simplefilter("always")
    warned.clear()
    points = gpd.GeoDataFrame({"time": [7] * 40}, geometry=gpd.points_from_xy(stations.x, stations.y), crs=UTM)
    table[table.time == 7].to_csv(folder / "rounded.csv", index=False, float_format="%.15g")
    found = {"15 digits": fit.predict(folder / "rounded.csv"), "points in degrees": fit.predict(points.to_crs(4326))}
    found["an equal-area projection"] = fit.predict(points.to_crs(3035))
    has_warned = bool(warned)
    found["single precision"] = fit.predict(table[table.time == 7].astype(np.float32))

errors = {how: np.abs(it.mean - right.mean) for how, it in found.items()}
seen = [f"with {how}, {(it > 1e-9).sum()} of 40 are off, by up to {it.max():.1f}" for how, it in errors.items()]
is_bug = max(it.max() for it in errors.values()) > 1e-9 or has_warned
verdict(is_bug, f"{'; '.join(seen)}; a warning of mere rounding: {has_warned}")
