"""A saved fit, polygons and the operator's token were refused or misread after a byte order mark (B8).

`--keep`, `--regions` and `--weights` minded a header's case, and two spellings of one name made two regions of
polygons. The command that `cholla up` prints broke at an apostrophe in its folder's name.
"""

import json
import os
import subprocess
from pathlib import Path

from _maps_common import Findings, accept_refusals, shell
from _thirty_rows import PROGRAM, ROWS, run, scene, text, write
from verdict import verdict


def regions(fit, *flags):
    printed = shell(
        "predict", "data.csv", "--fit", fit, "--regions", "name", "--seed", 1, "--regions-out", "out.csv", *flags
    )
    return printed and Path("out.csv").read_text()


def of_polygons(names, encoding="utf-8"):
    rings = ([[x, 0], [x + 5, 0], [x + 5, 10], [x, 10], [x, 0]] for x in (0, 5))
    shapes = ({"type": "Polygon", "coordinates": [ring]} for ring in rings)
    features = [{"type": "Feature", "properties": {"name": name}, "geometry": next(shapes)} for name in names]
    Path("areas.json").write_text(json.dumps({"type": "FeatureCollection", "features": features}), encoding)
    Path("again.json").write_text(Path("fit.json").read_text(), encoding)
    return regions("again.json", "--grid", 6, "--polygons", "areas.json")


def of_sites(header):
    write("new.csv", f"{header}\n1,2,a,10\n3,5,a,30\n4,1,b,20\n")
    return regions("fit.json", "--at", "new.csv", "--weights", "people", "--keep", "name", "--out", "map.csv")


accept_refusals("not a finished fit", "no column is named")
findings, token = Findings(), "a-long-token-that-the-operator-chose"
with scene():
    write("data.csv", text(ROWS))
    write("fit.json", run("fit", "data.csv", "--json").stdout)
    right = of_polygons(["Süd", "Süd"])
    for encoding in "utf-8-sig", "utf-16":
        findings.note(differs := of_polygons(["Süd", "Süd"], encoding) != right, f"{encoding} differs: {differs}")
    findings.note(differs := of_polygons(["Süd", "Su\u0308d "]) != right, f"two spellings differ: {differs}")
    findings.note(differs := of_sites("x,y,NAME,People") != of_sites("x,y,name,people"), f"capitals differ: {differs}")
    write("Ann's/token", f"\ufeff{token}\r\n")
    command = [PROGRAM, "up", "--nodes", "1", "--threads", "1", "--dir", "Ann's"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        try:
            exports = (line.strip() for line in up.stdout if "export" in line)
            os.environ.update(CHOLLA_SERVER=next(exports).partition("=")[2], CHOLLA_TOKEN=token)
            findings.note(
                status := subprocess.run(["sh", "-c", next(exports)]).returncode, f"the export exits with {status}"
            )
            findings.note(status := run("status").returncode, f"`status` with the token exits with {status}")
        finally:
            up.terminate()
verdict(findings.is_bug, findings.seen)
