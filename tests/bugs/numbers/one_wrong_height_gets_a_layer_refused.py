"""One site with a wrong height gets a layer of sites in three dimensions refused as `too_large`.

The sites cover 100 km by 100 km, at heights of up to 0.5 km. One height is given in metres, so it is 400 and not 0.4.
Whether sites are a layer or a solid goes by the box round them all (`Extent::of` in crates/geometry). So they now count
as a solid, the multiscale method gives way, and the whole factor does not fit. That breaks B8 and N67.

A right program answers both by the multiscale method.
"""

import numpy as np
from _numerics_common import drawn, one_node, outcome
from verdict import verdict

SITES, POINT = 60_000, {"variance": 1, "range": 3, "smoothness": 0.5, "nugget": 0.1}


def evaluated():
    dataset = cluster.request("POST", "/v1/datasets?missing=none", table.to_csv(index=False).encode())["id"]
    return cluster.evaluate(cluster.new_fit(dataset), POINT)


table = drawn(SITES, POINT | {"range": 0.03})
table = table.assign(x=100 * table.x, y=100 * table.y, z=0.5 * np.random.default_rng(2).random(SITES))
with one_node("1GiB") as cluster:
    table.loc[0, "z"] = 0.4
    plain = evaluated()
    assert plain["report"]["method"] == "multiscale" and not plain["report"]["retries"], plain
    table.loc[0, "z"] = 400
    remote = evaluated()

verdict(
    remote.get("report", {}).get("method") != "multiscale",
    f"in a layer: {outcome(plain)}; with one height in metres: {outcome(remote)}",
)
