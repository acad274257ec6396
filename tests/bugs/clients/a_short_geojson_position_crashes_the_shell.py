"""A GeoJSON position with one number is refused."""

import json

from _thirty_rows import FLAGS, ROWS, run, scene, text, write
from verdict import verdict


def predict(corner):
    write("areas.json", json.dumps({"type": "Polygon", "coordinates": [[[0, 0], [9, 0], corner, [0, 0]]]}))
    return run("predict", "data.csv", *FLAGS, "--grid=5", "--polygons=areas.json", "--json")


with scene():
    write("data.csv", text(ROWS))
    assert predict([9, 9]).returncode == 0
    done = predict([9.9])

verdict("invalid_input" not in done.stdout or "fewer than two numbers" not in done.stdout, f"status {done.returncode}")
