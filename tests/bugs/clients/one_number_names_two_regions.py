"""Polygons whose names are the numbers 1 and 1.0 are one region."""

import json

from _maps_common import shell
from _thirty_rows import FLAGS, ROWS, scene, text, write
from verdict import verdict


def regions(*names):
    def strip(nth, name):
        ring = [[3.4 * (nth + x), 10 * y] for x, y in [(0, 0), (1, 0), (1, 1), (0, 1), (0, 0)]]
        return {"type": "Feature", "properties": {"id": name}, "geometry": {"type": "Polygon", "coordinates": [ring]}}

    features = [strip(*it) for it in enumerate(names)]
    write("strips.geojson", json.dumps({"type": "FeatureCollection", "features": features}))
    found = shell("predict", "data.csv", *FLAGS, "--grid=9", "--polygons=strips.geojson", "--regions=id", "--seed=1")
    return found["regions"]


with scene():
    write("data.csv", text(ROWS))
    right, found = regions(1, 10, 1), regions(1, 10.0, 1.0)
    assert len(right) == 2
verdict(found != right, f"{len(found)} regions")
