"""Colombia's national grid and the equal-area system of the US atlas are in metres, so a GeoTIFF may have them."""

from _thirty_rows import FLAGS, ROWS, run, scene, text, write
from verdict import verdict


def is_taken(code):
    return run("predict", "data.csv", *FLAGS, "--grid=3", "--out=map.tif", f"--crs=EPSG:{code}").returncode == 0


with scene():
    write("data.csv", text(ROWS))
    assert is_taken(25832)
    refused = [code for code in (9377, 9311) if not is_taken(code)]
verdict(bool(refused), f"these projected systems are refused: {refused}")
