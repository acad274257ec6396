"""Regions take as many draws as fit, and warn of few, also when the sites' own results are written."""

import json

import cluster
from _maps_common import FLAGS, node, survey
from verdict import verdict

ring = [[4e5, 54e5], [6e5, 54e5], [6e5, 56e5], [4e5, 56e5], [4e5, 54e5]]
state = {"type": "Feature", "properties": {"name": "all"}, "geometry": {"type": "Polygon", "coordinates": [ring]}}
with node(threads=4) as folder:
    survey(60).to_csv(folder / "rows.csv", index=False)
    (folder / "state.json").write_text(json.dumps(state))

    def predicted(*words):
        regions = ["--polygons", folder / "state.json", "--regions=name"]
        return json.loads(cluster.cholla("predict", folder / "rows.csv", *FLAGS, *regions, *words, "--json").stdout)

    def warns(found):
        return any("standard errors" in warning for warning in found.get("warnings", []))

    assert warns(predicted("--grid=10", "--draws=3", "--regions-out", folder / "regions.csv")), "the control"
    few, many = (
        predicted(*words, "--out", folder / "map.csv") for words in (["--grid=10", "--draws=3"], ["--grid=510x510"])
    )
outcome = many.get("error", {}).get("message", "answered")
verdict(
    not warns(few) or "error" in many,
    f"3 draws beside a map: {'a' if warns(few) else 'no'} warning; 260,100 cells: {outcome}",
)
