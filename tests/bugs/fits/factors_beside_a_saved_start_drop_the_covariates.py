"""Beside `--start fit.json`, `--factors` must keep the saved covariates, and `--covariates` the saved factors."""

import json

from _maps_common import node, shell
from regression import draw
from verdict import verdict

rows = draw(120)[["x", "y", "value"]]
rows = rows.assign(altitude=rows.index * 37 % 30, slope=rows.index * 7 % 11, soil=rows.index % 2, use=rows.index // 60)
RIGHT = {
    "--factors=use": {"intercept", "altitude", "use=1"},
    "--covariates=slope": {"intercept", "slope", "soil=1"},
    "--factors=": {"intercept", "altitude"},
}
with node() as folder:
    rows.to_csv(data := folder / "rows.csv", index=False)
    (saved := folder / "fit.json").write_text(json.dumps(shell("fit", data, "--covariates=altitude", "--factors=soil")))
    found = ((flag, set(shell("fit", data, "--start", saved, flag)["coefficients"]["names"])) for flag in RIGHT)
    wrong = next(((flag, names) for flag, names in found if names != RIGHT[flag]), None)
verdict(wrong is not None, f"the first wrong mean is {wrong}")
