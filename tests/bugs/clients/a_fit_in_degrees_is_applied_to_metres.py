"""A fit on `lon,lat` has its range in km. On the same sites in UTM, `--fit` is refused with the advice to say
`--coordinates`. With that, the range is taken for metres, and the map is flat. Nothing warns.

`GivenOptions::load` (crates/cholla/src/cli/given.rs:88) compares the kinds of times and the pollutants, but not the
kinds of sites. R's `predict(data =)` refuses it (P97).
"""

import json

import numpy as np
from _maps_common import accept_refusals, node, shell, sites, survey
from pyproj import Transformer
from verdict import verdict


def mapped(fitted):
    (folder / "fit.json").write_text(json.dumps(shell("fit", folder / fitted, "--fix=smoothness=1.5")))
    return shell(
        "predict", folder / "utm.csv", "--fit", folder / "fit.json", "--coordinates=x,y", "--at", folder / "new.csv"
    )


table = survey(60)
lon, lat = Transformer.from_crs(25832, 4326, always_xy=True).transform(table.x, table.y)
accept_refusals("degrees")
with node() as folder:
    table.to_csv(folder / "utm.csv", index=False)
    table[["value"]].assign(lon=lon, lat=lat).to_csv(folder / "degrees.csv", index=False)
    sites(20, 2).to_csv(folder / "new.csv", index=False)
    assert (right := np.ptp(mapped("utm.csv")["prediction"]["mean"])) > 1
    found = mapped("degrees.csv")

span = found and np.ptp(found["prediction"]["mean"])
verdict(bool(found and not found.get("warnings")), f"the means span {span}, and should span {right:.2f}")
