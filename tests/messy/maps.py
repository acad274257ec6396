"""The shell's map of an export: a grid within polygons, over a period, as a GeoTIFF and as means of regions."""

import json

import numpy as np
import pandas as pd
import pyproj
import rasterio

# Those that a GeoTIFF can hold.
CODES = sorted(code for code in map(int, pyproj.get_codes("EPSG", "CRS")) if code < 32767)
SHAPE = 7, 5


class Map:
    """Its `cells` are the grid's points within some islands, each with its `region`."""

    def __init__(self, dice, folder):
        self.path, self.code = folder / "map.tif", dice.pick(CODES)
        self.is_projected = pyproj.CRS.from_epsg(self.code).is_projected
        self.steps = np.array([dice.pick([5, 2.5, 0.1]) for _ in SHAPE])
        features, cells = [], []
        for first in dice.shuffled([0, 2, 4])[: dice.pick([1, 2, 3])]:
            columns, rows = range(first, first + dice.pick([1, 2])), range(dice.pick([0, 2]), dice.pick([3, 5]))
            name = dice.pick([1, 1.0, 10, "NA", "Süd"])
            cells += [(*(self.steps * [x, y]), str(name).removesuffix(".0")) for x in columns for y in rows]
            xs, ys = ([span[0] - 0.4, span[-1] + 0.4] for span in (columns, rows))
            height = dice.pick([[], [12]])
            ring = [[*(self.steps * [xs[x], ys[y]]), *height] for x, y in [(0, 0), (1, 0), (1, 1), (0, 1), (0, 0)]]
            kind, shape = dice.pick([("Polygon", [ring]), ("Polygon", [ring[::-1]]), ("MultiPolygon", [[ring]])])
            geometry = {"type": kind, "coordinates": shape}
            features.append({"type": "Feature", "properties": {"name": name}, "geometry": geometry})
        self.is_damaged = dice.chance(0.05)
        if self.is_damaged:
            del ring[2][1:]
        self.cells = pd.DataFrame(cells, columns=["x", "y", "region"])
        (folder / "regions.json").write_text(json.dumps({"type": "FeatureCollection", "features": features}))
        east, north = self.steps * np.subtract(SHAPE, 1)
        self.flags = [f"--grid={SHAPE[0]}x{SHAPE[1]}", f"--bounds=0,{east},0,{north}"]
        self.flags += ["--polygons", folder / "regions.json"]

    def commands(self, *flags):
        """The GeoTIFF comes last, since a refusal ends the asking."""
        both = ["predict", *self.flags, *flags]
        return {"regions": [*both, "--regions=name"], "map": [*both, f"--crs=EPSG:{self.code}", "--out", self.path]}

    def explains(self, refusal):
        return (self.is_damaged and "regions.json" in refusal) or (not self.is_projected and "that system" in refusal)

    def fault(self, answer, means):
        """What is wrong with the shell's answer, if the cells have these `means`."""
        if ("regions" in answer and self.is_damaged) or ("map" in answer and not self.is_projected):
            return f"WRONG to answer, with a short position or in EPSG:{self.code}"
        if "regions" in answer:
            right = pd.Series(means).groupby(self.cells["region"]).mean()
            found = pd.Series({it["name"]: it["mean"] for it in answer["regions"]["regions"]}).sort_index()
            if list(found.index) != list(right.index) or not np.allclose(found, right, 1e-6, 1e-4):
                return f"WRONG regions: {dict(found)} for {dict(right)}"
        if "map" in answer:
            with rasterio.open(self.path) as raster:
                found = np.ravel(list(raster.sample(self.cells[["x", "y"]].to_numpy(), 1)))
                if not np.allclose(raster.res, self.steps) or raster.read(1, masked=True).count() != len(means):
                    return f"WRONG cells of the GeoTIFF: {raster.res} for {self.steps}"
                if not np.allclose(found, means, 1e-6, 1e-4):
                    return f"WRONG GeoTIFF: {found} for {means}"
                own, right = pyproj.CRS(raster.crs), pyproj.CRS(rasterio.CRS.from_epsg(self.code))
                if own.to_2d().name != right.to_2d().name:
                    return f"WRONG system of the GeoTIFF: {own.name} for EPSG:{self.code}, {right.name}"
        return None
