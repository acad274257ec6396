"""`--start fit.json --reml` must keep the saved fit's covariates."""

import json

import pandas as pd
from _drawn_network import drawn
from _maps_common import node, shell
from verdict import verdict

POINT = {"variance": 100, "range": 400, "smoothness": 0.5, "nugget": 4, "time_range": 0.5}
POINT |= {"static_variance": 0, "drift_variance": 0, "drift_range": 1, "effect_variance": 25}
rows = drawn(30, 10, POINT, seed=1).rename(columns={"time": "t"})
rows["altitude"] = rows.index // 10 * 37 % 30 * 40
rows["value"] -= rows["altitude"] / 40
with node() as folder:
    rows.to_csv(data := folder / "rows.csv", index=False)
    pd.DataFrame({"x": [150], "y": [150], "t": [5], "altitude": [1200]}).to_csv(folder / "summit.csv", index=False)

    def fitted(name, *words):
        """The names of its coefficients, and its mean at the summit."""
        fit = shell("fit", data, "--fix=smoothness=0.5", *words)
        (folder / name).write_text(json.dumps(fit))
        found = shell("predict", data, "--fit", folder / name, "--at", folder / "summit.csv")
        return fit["coefficients"]["names"], found["prediction"]["mean"][0]

    model = ["--covariance=separable", "--time=t", "--covariates=altitude"]
    fitted("fit.json", *model)
    right = fitted("direct.json", *model, "--reml")
    assert fitted("again.json", "--start", folder / "fit.json")[0] == right[0] == ["intercept", "altitude"]
    found = fitted("restricted.json", "--start", folder / "fit.json", "--reml")
verdict(
    found[0] != right[0],
    f"the mean has {found[0]}, and the summit {found[1]:.1f}; right are {right[0]} and {right[1]:.1f}",
)
