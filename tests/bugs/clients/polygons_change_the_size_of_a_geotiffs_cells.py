"""A GeoTIFF has the grid's own step, however few cells the polygons leave."""

import json

import rasterio
from _thirty_rows import FLAGS, ROWS, run, scene, text, write
from verdict import verdict


def box(x0, x1, y0, y1):
    return [[[x0, y0], [x1, y0], [x1, y1], [x0, y1], [x0, y0]]]


def cell_size(*boxes):
    write("areas.json", json.dumps({"type": "MultiPolygon", "coordinates": boxes}))
    if run(
        "predict", "data.csv", *FLAGS, "--grid=11x11", "--bounds=0,10,0,10", "--polygons=areas.json", "--out=map.tif"
    ).returncode:
        return "refused"
    with rasterio.open("map.tif") as raster:
        return raster.res


with scene():
    write("data.csv", text(ROWS))
    assert cell_size(box(0.5, 8.5, 0.5, 6.5)) == (1, 1)
    found = [cell_size(box(0.5, 1.5, 0.5, 1.5), box(7.5, 8.5, 5.5, 6.5)), cell_size(box(0.5, 1.5, 0.5, 8.5))]

verdict(found != [(1, 1)] * 2, f"cells of 1 by 1 are {found[0]} for two islands, and {found[1]} for a strip")
