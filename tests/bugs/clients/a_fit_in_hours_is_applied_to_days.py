"""A fit whose times were numbers is refused for data whose times are dates."""

import json

import numpy as np
import pandas as pd
from _maps_common import PARAMETERS, Dense, Findings, accept_refusals, node, shell, sites
from _read_by_all import shell_refuses
from verdict import verdict

accept_refusals("the fit's times were plain numbers")

table, new = sites(5, 1).merge(pd.DataFrame({"time": range(0, 72, 3)}), how="cross"), sites(3, 2).assign(time=31)
table["value"] = 10 + 3 * np.sin(table.time * np.pi / 12) + np.random.default_rng(0).normal(0, 0.1, len(table))


def scaled(rows):
    return rows.assign(time=rows.time / 5 * PARAMETERS["range"])


def dated(rows):
    return rows.assign(time=pd.Timestamp("2023-07-01") + pd.to_timedelta(rows.time, "h"))


right, findings = Dense(scaled(table)).predict(scaled(new))[0], Findings()
with node() as folder:

    def predicted(data, places):
        data.to_csv(folder / "later.csv", index=False)
        places.to_csv(folder / "new.csv", index=False)
        printed = shell("predict", folder / "later.csv", "--fit", folder / "fit.json", "--at", folder / "new.csv")
        return printed and printed["prediction"]["mean"]

    table.to_csv(folder / "data.csv", index=False)
    fixed = ",".join(f"{name}={value}" for name, value in (PARAMETERS | {"time_range": 5}).items())
    (folder / "fit.json").write_text(
        json.dumps(shell("fit", folder / "data.csv", "--covariance=spacetime", "--effects=none", "--fix", fixed))
    )
    assert np.allclose(predicted(table, new), right, atol=1e-4)
    findings.refusal("the same rows with dates", predicted(dated(table), dated(new)))
    words = "predict", folder / "later.csv", "--fit", folder / "fit.json", "--at", folder / "new.csv"
    findings.note(not shell_refuses("times were plain numbers", *words), "the refusal must name its cause")
verdict(findings.is_bug, findings.seen)
