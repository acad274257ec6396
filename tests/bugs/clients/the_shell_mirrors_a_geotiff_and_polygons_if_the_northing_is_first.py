"""A survey is read with `--coordinates northing,easting`, in the order of its file. `--out map.tif` then has the
northing as its x, and `--polygons` takes GeoJSON's x for the northing. So the map is mirrored in the diagonal, and a
region gets the mean of another place, in silence. Python and R refuse to write such a model's map as a raster.

It breaks N63 (a model meets points or rasters only if its axes are known to be east first), P97, P99 and P100. Only
the help of `--crs` says "east first", and neither command needs that flag.

The cause: `Raster::of` and `Polygons::label` take the first axis for x, whatever its name.

A right program refuses names that say otherwise, or goes by them. In the control, the easting is named first.
"""

import json

import numpy as np
import rasterio
from _maps_common import FLAGS, Findings, accept_refusals, node, shell, survey
from verdict import verdict

table = survey(150)
table = table.assign(northing=table["y"] - 5500e3, easting=table["x"] - 500e3)[["northing", "easting", "value"]]
table["value"] += table["easting"] / 5e3
west = [[0, 0], [12e3, 0], [12e3, 50e3], [0, 50e3], [0, 0]]
feature = {"type": "Feature", "properties": {"name": "west"}, "geometry": {"type": "Polygon", "coordinates": [west]}}
accept_refusals("east first")

findings = Findings(is_sound=False)
with node() as folder:
    table.to_csv(folder / "data.csv", index=False)
    (folder / "west.geojson").write_text(json.dumps(feature))

    def results(order):
        command = [
            "predict",
            folder / "data.csv",
            *FLAGS,
            "--coordinates",
            order,
            "--grid=9",
            "--bounds=5e3,45e3,5e3,45e3",
        ]
        image = shell(*command, "--out", folder / "map.tif") and rasterio.open(folder / "map.tif").read(1)
        printed = shell(*command, "--polygons", folder / "west.geojson", "--regions=name")
        return image, printed and printed["regions"][0]["mean"]

    right_image, right_mean = results("easting,northing")
    assert np.isclose(right_image[:, :2].mean(), right_mean) and (np.diff(right_image.mean(0)[::4]) > 0).all(), (
        "the control"
    )
    image, mean = results("northing,easting")
    findings.means("the GeoTIFF", image, right_image)
    findings.means("the region", mean, right_mean)
verdict(findings.is_bug, findings.seen)
